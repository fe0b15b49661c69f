# FFTs of singles

NumPy works a scaled transform of singles in singles, and an unscaled one in doubles: its factor is then the integer 1, which selects the
loop for doubles. So every forward transform copied its block and took twice as long.

- `scipy.fft` is quick, but SciPy is not a dependency, and bits must not depend on what is installed.
- `norm="forward"`, multiplied by `n` afterwards, uses only public names. It adds a pass and two roundings, so that the sum of some
  integers would no longer be exact.
- NumPy's own loops, given a factor in single precision. They are private, so we fall back to the public function if they go. This was chosen.

Together with the compiled transpose, it took `fft_2d` from 588-713 ms to 450-584, and `fft_3d` from 1,329-1,532 to 1,222-1,329, for 1 GB
on eight cores of a quiet machine. That is less than we had guessed. The transform is now under a third of `fft_2d`, and most of the rest is
the move that makes maps whole. So a compiled transform of our own was not tried.
