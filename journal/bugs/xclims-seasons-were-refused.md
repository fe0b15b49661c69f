# xclim's seasons were refused, with advice that did not work

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library, at bb67c6d8.

`growing_season_start` and three others raised on an archive of maps, since xclim maps a look-up over an index whose chunks were our guess. The `.chunk` that the error named did not help, as the guess is made inside xclim.

That look-up is now on the list of functions whose values cannot depend on their blocks. It costs nothing.

`test_seasons_have_numpys_values_and_dtypes`, in `tests/compat/test_xclim.py`.
