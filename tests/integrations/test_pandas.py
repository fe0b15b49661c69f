"""No scalar of ours gets into a table of pandas's, however it is made or changed.

The wrappers that see to this rest on pandas's private functions, so every entrance is tried here.
"""

import numpy as np
import pandas as pd
import pytest

import skerry as sk

VALUES = {
    "floats": np.array([3, np.nan, 1, 2]),
    "integers": np.array([3, 0, 1, 2]),
    "dates": np.array([3, "NaT", 1, 2], "M8[ns]"),
}
# Each has `v`, a list of four scalars, and leaves its table in `t`. At first that is an empty frame
# of objects, `s` is a column of them, and `f` is a frame of floats.
ENTRANCES = """
t = pd.Series(v)
t = pd.Series(v, dtype=object)
t = pd.Series(iter(v), dtype=object)
t = pd.Series(dict(enumerate(v)), dtype=object)
t = pd.Series([*v, "text"])
t = pd.Series(v[1], range(4))
t = pd.Series(v[1], range(4), dtype=object)
t = pd.Series(boxed(v))
t = pd.Series(pd.array(v, dtype=object))
t = pd.DataFrame(v[1], range(4), ["a"])
t = pd.DataFrame(v[1], range(4), ["a"], dtype=object)
t = pd.DataFrame({"a": v}, dtype=object)
t = pd.DataFrame({"a": v[1], "b": range(4)}, dtype=object)
t = pd.DataFrame([[x, "k"] for x in v])
t = pd.DataFrame([[x, "k"] for x in v], dtype=object)
t = pd.DataFrame([{"a": x} for x in v], dtype=object)
t = pd.DataFrame(boxed(v).reshape(2, 2))
t = pd.DataFrame(boxed(v).reshape(2, 2), dtype=object)
t = pd.DataFrame.from_records([(x, "k") for x in v])
t = pd.DataFrame.from_dict({"row": v, "other": list("abcd")}, orient="index")
t = pd.DataFrame.from_dict({k: {"a": x} for k, x in enumerate(v)}, orient="index")
for k, x in enumerate(v): t.loc[k, "a"] = x
for k, x in enumerate(v): t.at[k, "a"] = x
for k, x in enumerate(v): t.iloc[k, 0] = x
for k, x in enumerate(v): t.iat[k, 0] = x
for k, x in enumerate(v): t.loc[k + 9, "a"] = x
for k, x in enumerate(v): t.loc[k, "new"] = x
for k, x in enumerate(v): t.loc[k] = [x, "k"]
for k, x in enumerate(v): t.loc[k + 9] = [x, "k"]
for k, x in enumerate(v): t.loc[k] = {"a": x, "b": "k"}
t.loc[:, "a"] = v
t.loc[:, "a"] = v[1]
t.iloc[:2] = [v[:2], v[2:]]
t["a"] = v
t["a"] = v[1]
t[t.isna()] = v[0]
t.insert(0, "c", v[1])
t = t.assign(c=v, d=v[1])
t = t.fillna(v[0])
t = t.fillna({"a": v[0]})
t = t.reindex(range(6), fill_value=v[1])
t = t.reindex(columns=["a", "c"], fill_value=v[1])
t = t.reindex(index=range(6), columns=["a", "c"], fill_value=v[1])
t = t.shift(1, fill_value=v[1])
t = t.map(lambda _: v[1])
t = t.apply(lambda _: v[1])
t = t.apply(lambda _: v[1], axis=1)
t = t.apply(lambda _: v[:2], axis=1, result_type="expand")
t = f.groupby([0, 0, 1, 1]).agg(lambda _: v[1])
t = f.groupby([0, 0, 1, 1]).apply(lambda _: v[1])
t = f.a.groupby([0, 0, 1, 1]).transform(lambda _: v[1])
t = f.reindex(range(6), fill_value=v[1])
t = f.shift(1, fill_value=v[0])
t = f.where(f > 1, v[1])
t = f.assign(k=list("abcd")).set_index("k", append=True).unstack(fill_value=v[1])
t = s; t[1] = v[1]
t = s; t[9] = v[1]
t = s; t[:] = v
t = s; t[[0, 1]] = v[:2]
t = s; t[t > 1] = v[1]
t = s; t.update(pd.Series(v))
t = pd.Series(dtype=object); t.loc[0] = v[0]; t.loc[1] = v[1]
t = s.where(s > 1, v[1])
t = s.mask(s > 1, v)
t = s.replace(0, v[1])
t = s.replace({0: v[1]})
t = s.map(v.__getitem__)
t = s.map(dict(enumerate(v)))
t = s.apply(lambda k: v[k] if k else "text")
t = s.combine(s, lambda k, _: v[k])
t = s.groupby([0, 0, 1, 1]).agg(lambda _: v[1])
t = s.groupby([0, 0, 1, 1]).shift(fill_value=v[1])
t = pd.Index(v)
t = pd.Index(v, dtype=object)
t = pd.Index(["text"]).insert(0, v[1])
t = pd.Index(s).where(s > 1, v[1])
t = pd.Index(s).map(v.__getitem__)
t = pd.MultiIndex.from_arrays([v, v])
t = pd.MultiIndex.from_tuples(zip(v, v))
t = pd.Series(range(4), v).index
t = pd.Series(pd.Categorical(v))
t = pd.Series(v) > v[3]
t = pd.Series(v).between(v[2], v[3])
t = pd.Series(v).fillna(v[0])
t = pd.Series(v).shift(1, fill_value=v[0])
t = pd.Series(v).clip(upper=v[3])
t = pd.Series(v); t[0] = v[3]
""".strip().splitlines()


def boxed(scalars):
    return np.fromiter(scalars, object)


def table(entrance, scalars):
    names = {"pd": pd, "boxed": boxed, "v": list(scalars)}
    names["t"] = pd.DataFrame(index=range(4), columns=["a", "b"])
    names["s"] = pd.Series([3, 0, 1, 2], dtype=object)
    names["f"] = pd.DataFrame({"a": [3.0, 0, 1, 2]})
    exec(entrance, names)
    made = names["t"]
    return pd.DataFrame(made.to_frame(index=False) if isinstance(made, pd.Index) else made)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("kind", VALUES)
@pytest.mark.parametrize("entrance", ENTRANCES)
def test_a_table_is_the_one_that_numpys_scalars_make(mesh, entrance, kind):
    expected = table(entrance, VALUES[kind])
    found = table(entrance, sk.asarray(VALUES[kind]))
    assert not any(isinstance(x, sk.Array) for x in found.to_numpy(object).flat)
    pd.testing.assert_frame_equal(found, expected)
    pd.testing.assert_frame_equal(found.isna(), expected.isna())


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("entrance", ENTRANCES)
def test_an_array_of_no_dimensions_counts_as_a_scalar(mesh, entrance):
    ours = sk.asarray(VALUES["floats"])
    found = table(entrance, [ours[k, ...] for k in range(4)])
    expected = table(entrance, VALUES["floats"])
    pd.testing.assert_frame_equal(found, expected)
    pd.testing.assert_frame_equal(found.isna(), expected.isna())


@pytest.mark.parametrize("question", ["isna", "count", "dropna", "to_csv"])
def test_a_dry_runs_table_can_be_made_and_printed_but_not_asked_for_its_gaps(question):
    with sk.Mesh(2, dry_run=True, sandbox=False):
        means = pd.DataFrame({"sst": [sk.full(4, np.nan).mean()] * 2, "sea": ["Kara", "Ross"]})
        assert "Kara" in str(means) and "Kara" in means.to_html() and str(means.sst)
        with pytest.raises(sk.PlanError, match="no values to read"):
            getattr(means, question)()
