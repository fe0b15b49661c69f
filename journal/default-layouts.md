# Shapes that are alike lie alike

**The problem.** The longest mesh axis took the longest side. So `(n, n + 1)` and `(n + 1, n)` lay crosswise, and a slice of one moved entirely to meet the other. Exact ties went to the dimension
whose number was nearest the axis's, so a square map and a stack of them lay crosswise too.

**What was built.** Sides within 1.3 times of each other count as equal, and take the axes in order. If there are more such sides than axes, the last are taken. Any rule changes somewhere,
and few real grids have sides of 1.3 to 1, where many have 1, 1.25, 4/3, 1.5 or 2.

**Wrong guesses.** Taking the first of the equal sides split time in a near cube, and a standardised correlation that had moved nothing then took eight collectives. Applying the margin at every
turn, to what was left of each side, split an archive of 3650x720x1440 across its maps on 2x2. Only the sides themselves are compared now.
