"""Rules and plans print as one line, which is the quickest way to see what the engine was given."""

import numpy as np

from skerry.layout import Layout, Replicate, Shard, Spec
from skerry.ops import products
from skerry.plan.engine import plan_for
from skerry.plan.policy import Policy


def test_a_product_and_its_plan():
    x = Spec(Layout.of((2,), (4, 600), [Shard(0)]), np.dtype("f8"))
    w = Spec(Layout.of((2,), (600, 5), [Replicate()]), np.dtype("f8"))
    labels = ("i", "k"), ("k", "j"), ("i", "j")
    assert str(products.product((x, w), Policy(), *labels)) == "(i k), (k j) -> (i j) by sum"
    assert str(plan_for(products.product, (x, w), Policy(), *labels)) == (
        "product: float64[4, 600] (Shard(0),), float64[600, 5] (Replicate(),) "
        "-> float64[4, 5] (Shard(0),)"
    )
