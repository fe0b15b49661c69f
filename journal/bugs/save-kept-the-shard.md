# A save that went around a lost disk kept its shard in memory

Kind: promise. State: fixed.

Found by a run on 16 real machines, with one destroyed during the save.

**Symptom.** The save ended well. The script dropped its results and loaded them again, and the kernel then killed three workers, on two meshes, for want of memory. Each had about two shards. Successors gave the right bits.

**Cause.** A request to a disk holds its file's job, and that held the shard. A request to a lost disk is left running, and its error then has a cycle through its context's traceback. A worker makes few objects, so the collector seldom runs.

**Why the tests missed it.** None looked at memory after a fault in a save, and on one computer a second shard harms nobody.

**Fix.** The job reaches the shards through a list that is emptied when the step ends. A failed load's errors had a like cycle, which is now broken too; that one was found by reading, and has no test.

**Test.** `test_a_request_that_a_save_leaves_behind_does_not_keep_the_shard`, which held 7.2 MB without the fix.
