"""scikit-learn's tests of the Array API, with `skerry` wherever they ask for `array_api_strict`."""

import sklearn.utils._testing
import sklearn.utils.estimator_checks

import skerry as sk

MODULES = """
    decomposition/tests/test_pca linear_model/tests/test_ridge metrics/tests/test_common
    preprocessing/tests/test_data preprocessing/tests/test_label tests/test_discriminant_analysis
    utils/tests/test_extmath utils/tests/test_stats
"""
PATHS = [f"sklearn/{module}.py" for module in MODULES.split()]
OPTIONS = "-k", "array_api_strict and not device1"


def prepare():
    theirs = sklearn.utils._testing._array_api_for_tests

    def namespace_and_device(array_namespace, *args, **kwargs):
        is_ours = array_namespace == "array_api_strict"
        return (sk, None) if is_ours else theirs(array_namespace, *args, **kwargs)

    for module in (sklearn.utils._testing, sklearn.utils.estimator_checks):
        module._array_api_for_tests = namespace_and_device


def adapt(item):
    return True
