# A function runs with other code or settings than the script has

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

Workers used the setting in the file, or an earlier call's, if a function reached it through a class, an
accessor, `import_module`, `globals()`, a private name, a NumPy scalar, a registry of subclasses or xarray's
options.

## Cause

Only what the code named was sent or compared. Everything else silently came from the worker's own copy of the
program, which lasted from one function to the next.

## Fix

A function now runs inside a snapshot of the driver, which is put in place for each call; see `ops/shipping`.
The rule is checked at the two places where every way of reaching the user's state meets. One is a module's
namespace: a stand-in has all the driver's names, and those that were not sent raise when they are used. The
other is the import: a finder refuses a module unless its fingerprints came along, and compares all that it
can digest. The function cannot swallow either refusal.

Each snapshot has its own classes, whose hooks are set last. A set that is sent keeps the driver's order.

## Cost

For a function of one line, pickling takes 0.46 ms where it took 0.07, and each block 0.115 ms where it took 0.10.
Applying it to a tiny replicated array and reading that takes 5.5 ms where it took 2.1, with the comparison of
replicas. `vectorize=True` over 200,000 lines is unchanged. Where workers may have to import, each application also
digests all the user's modules, which for the 287 of our own tests takes seconds.
A changed setting that used to be ignored is refused.

## Tests

`tests/api/adapters/cases_adapters.py`: `setting_made_inside_a_function_takes_effect`,
`edited_accessor_takes_effect`, `module_imported_by_a_call_is_the_drivers`,
`private_setting_of_an_imported_module_is_noticed`, `function_of_the_script_finds_a_global_by_name`,
`changed_constant_of_a_package_is_noticed_however_it_is_imported`,
`map_blocks_keeps_the_scripts_xarray_options`, `subclasses_are_registered_once`. `tests/api/cases_values.py`:
`two_calls_keep_their_own_class_settings`, `changed_numpy_scalar_of_an_imported_module_is_noticed`.
`tests/api/test_shipping.py`.

## What the fix broke

These ran at 212931b, but for an instance with a `cached_property`. Their tests are at the end of `tests/api/test_shipping.py`,
and that of the last is `test_workers_save_and_load_without_importing_zarr`.

- A module that workers import was refused once the script had used it, since flags, annotations, `singledispatch` and
  the private caches of classes and instances fill as they are used. The first three are now left out of the digest, and
  the caches are filled from the driver's.
- A Numba function with `parallel=True` that the script had called could not be sent.
- `type(x) is set` was false for a set that keeps the driver's order. Now its module is imported, or if it is the script's, it is refused.
- `importlib.resources` and `pkgutil.get_data` could not find the files of the user's package. Stand-ins now have a spec.
- A module with `xr.Dataset({"w": ...})` was taken to write a file.
- A package's name in a string made workers import it.

Members of an enumeration also lost their attributes, as they did at 212931b.
