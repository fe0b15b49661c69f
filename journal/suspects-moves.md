# Loosened tests of the memory of moves

- **A total over turns might take 10 shards, up from 5.** Real, and fixed. Fusion counted the stages that a merged stage waits for, and not their
  arrays, so three stages of three turns each were held at once: 9.06 shards. It now counts the arrays, and takes 4.06. The bound of 5 is back in
  `test_nor_does_a_total_over_turns_that_are_independent`, and none of the fifty kept schedules changed.
- **A group-by's chunks went from 30 days to 5.** Not a fault. A chunk of 30 days has 538 MiB, and the plan allows four times that for decoding it. With the
  result and one panel that is 3.07 GiB, under a limit of 3. The allowance is true: a zlib array in Fortran order took 4.03 chunks by `VmHWM`, though zstd took 2.03. More panels would
  fit, but would change the order of a group's sum. Just before 8e34e53, the plan that fitted read the file 16 times. The test now has the 30 days again, beside the 5, under 3.1 GiB.
- **`test_three_dimensions_on_an_odd_mesh[6]`** was settled before: see [huge pages](bugs/huge-pages-in-a-redistribution.md). The first link's 4 MiB of code is now in docs/memory.md.
