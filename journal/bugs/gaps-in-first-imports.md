# A trial's first imports still gave wrong dtypes, and kept made-up data

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and the fixes

| What happened | Fix |
|---|---|
| After a first import the copy had two twins of an enumeration, took another branch, and suggested the wrong dtype | A trial that has imported anything is run again, and not only if it raised |
| A module that another thread had loaded, the function's or the script's, had no stand-in and kept made-up data | The trial stops at that `import` statement, and begins again from a new snapshot |
| A setting that was changed through a closure did not reach a first import | The function's own state is compared too, and it is refused |
| A cache in a real module kept made-up data | Caches are watched too, and it is refused |
| A function was refused for having cached a constant | A cached result that cannot be changed does not count |
| After a dry run, a subclass of Arrow's file could not be sent | The type of its stand-in is no longer a local class |

## Cost

One more trial for a function that is the first to import a module.

## Tests

`tests/shipping/cases_exits_and_imports.py`.
