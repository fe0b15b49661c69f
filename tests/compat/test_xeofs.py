"""The kinds of model in xeofs's documentation."""

import numpy as np
import xeofs as xe

from tests.compat.support import check, examples, field

SEED = {"n_modes": 3, "random_state": 1}


def results(model):
    return model.components(), model.scores(), model.explained_variance_ratio()


def eof(a, b):
    model = xe.single.EOF(**SEED, use_coslat=True, standardize=True).fit(a, "time")
    return *results(model), model.transform(a + 1), model.inverse_transform(model.scores())


def rotated(a, b):
    model = xe.single.EOF(**SEED).fit(a, "time")
    return [results(xe.single.EOFRotator(n_modes=3, power=p).fit(model)) for p in (1, 2)]


def paired(kind, a, b, **options):
    model = kind(**SEED, n_pca_modes=4, **options).fit(a, b, "time")
    return model.components(), model.scores(), model.squared_covariance_fraction()


def patterns(a, b):
    model = xe.cross.MCA(**SEED, n_pca_modes=4).fit(a, b, "time")
    turned = xe.cross.MCARotator(n_modes=3).fit(model)
    return model.homogeneous_patterns(), model.heterogeneous_patterns(), turned.components()


def amplitudes(model):
    return model.components_amplitude(), model.explained_variance()


def single(kind, a, **options):
    model = kind(**SEED, **options).fit(a, "time")
    return abs(model.components()), abs(model.scores())


def bootstrapped(a, b):
    found = xe.validation.EOFBootstrapper(n_bootstraps=2, seed=0)
    found.fit(xe.single.EOF(**SEED).fit(a, "time"))
    return found.explained_variance()


@examples(
    {
        "EOF": eof,
        "exact": lambda a, b: results(xe.single.EOF(3, solver="full").fit(a, "time")),
        "weighted": lambda a, b: results(
            xe.single.EOF(**SEED).fit(a, "time", np.cos(a.lat / 60) + 0 * a.lon)
        ),
        "over space": lambda a, b: results(xe.single.EOF(**SEED).fit(b, ("lat", "lon"))),
        "several fields": lambda a, b: results(xe.single.EOF(**SEED).fit([a, b], "time")),
        "a dataset": lambda a, b: results(
            xe.single.EOF(**SEED).fit(a.to_dataset().assign(w=b), "time")
        ),
        "rotated": rotated,
        "Hilbert": lambda a, b: amplitudes(xe.single.HilbertEOF(**SEED).fit(a, "time")),
        "complex": lambda a, b: amplitudes(xe.single.ComplexEOF(**SEED).fit(a + 1j * b, "time")),
        "extended": lambda a, b: single(
            xe.single.ExtendedEOF, a, tau=1, embedding=3, n_pca_modes=4
        ),
        "OPA": lambda a, b: single(xe.single.OPA, a, tau_max=3, n_pca_modes=4),
        "POP": lambda a, b: single(xe.single.POP, a, n_pca_modes=4),
        "sparse": lambda a, b: single(xe.single.SparsePCA, a, max_iter=20),
        "MCA": lambda a, b: paired(xe.cross.MCA, a, b),
        "CCA": lambda a, b: paired(xe.cross.CCA, a, b),
        "RDA": lambda a, b: paired(xe.cross.RDA, a, b),
        "MCA by variance": lambda a, b: (
            xe.cross.MCA(**SEED, n_pca_modes=0.9).fit(a, b, "time").scores()
        ),
        "patterns": patterns,
        "bootstrap": bootstrapped,
    }
)
def test_xeofs(mesh, downloads, example):
    def inputs(on):
        a, b = (field(seed, time=40, lat=9, lon=12) for seed in (0, 1))
        return on(a.where((a.lat < 40) | (a.lon > 90)), time=10), on(
            a[::-1].values / 9 + a + b, time=10
        )

    # xeofs drops the land, so which places those are must come to the driver.
    check(lambda on: example(*inputs(on)), downloads, most=2 * 9 * 12, rtol=1e-4, atol=1e-5)
