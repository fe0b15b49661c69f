"""What each operation needs of its operands, as data. Rules never look at a mesh.

A *signature* rule labels dimensions as einsum does, and `skerry.plan.engine` reads it.
An *index map* rule (`index_maps`) says where each element goes.
"""
