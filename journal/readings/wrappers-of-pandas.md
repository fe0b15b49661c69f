# A reading of the wrappers of pandas

They were tried on a real mesh with pandas 3.1.2, and compared with e7555b1.

## What was found

- [`case_when` raised](../bugs/pandas-case-when-raises.md) in any script that had opened a mesh. That is mended.
- [`replace` misses a single time of ours](../bugs/pandas-does-not-replace-a-time.md), as it always has.
- [A column made of our scalars now refuses one in some methods](../bugs/pandas-refuses-a-scalar.md).
- [Warnings can name our wrapper](../bugs/pandas-warnings-name-our-wrapper.md).

These were left, as each is a clear error or stop:

- A table cannot be made from scalars whose mesh has closed or failed, or in a forked child, even if that column is never used.
- `explain` stops at a table made of a scalar from outside its function, and at `isin` of scalars. Both are true reads.
- One of the private functions that was imported by name before the mesh opened cannot be pickled. If it is compiled, a function that holds it is refused.
- `isin` and `replace` raise for an object whose class cannot be hashed.

A column of 2,000 of our scalars takes 3 s to make, as each is read by itself.

## What held

- With the mend, over 200,000 of pandas's own tests passed beside an open mesh. The same ones fail with no mesh. Its slow tests, plots and most file formats were left out.
- 15,752 calls with odd objects and containers gave the same with and without a mesh, but for the above and for `isin(list[int])`, which no longer raises.
- Of 1,029 expressions of pandas and xarray on our scalars, 505 came to agree with NumPy's and none stopped agreeing.
- pandas was imported after the mesh, on other threads, lazily, in `explain` and in a shipped function. It was also missing, and a mock. No wrapper was sent to a worker or caused a refusal. Pools that fork or spawn, and joblib, worked.
- After Ctrl-C during the patching, the next mesh or import patched it again. As after any interrupted import, `pd.core` is then missing if it was the import that was cut.

## Changed tests

All three changes to `test_neighbours.py` are right, and no assertion is weaker.

- `MOST_PATCHES` is exactly the number listed, and each of the six mends a wrong answer.
- The hooks are still compared exactly, and are now also checked before the mesh opens. The test of another hook fails without its fix.
- The interruption had to move inside the mesh to go on hitting xarray's patches. The test still fails if they are not taken out.

The snapshot did not watch pandas, so neither test saw what a mesh changes there. A new test names the eight functions, and interrupts their patching.
