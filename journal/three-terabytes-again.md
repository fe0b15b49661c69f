# The main job at 3 TB, with the lean save and successors

## The question

On 16 machines the real shard now takes 129 s where 1df7273 took 210, and a lost machine costs only its own share. Do both gains survive the tails of 512 machines?
Each phase ends with its slowest machine, and above 256 machines this network can delay a first packet by seconds. No smaller cluster shows either.

Only 500 machines could be had. So the same 3 TB lies on a mesh of 18x27, or 486 machines, and each shard is 5% larger than on 16x32.
