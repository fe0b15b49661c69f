# Work that is kept aside

`8da5fa46` is reachable from main. It is the sum of earlier work that CI refused: bug fixes, speed work and features. Only bug fixes have been taken from it.
Its note told of a third wrong answer. The only one whose details survive is the interrupted opening of a virtual dataset.

A fix that let a queue outlive its head was undone: with a holder that spoke nonsense, it waited for ever.

`0d0fea15` is reachable too. It is the attempt at [a held-up save](bugs/held-save-with-its-clock-ahead.md) that made entries too large. It has since been taken in, with smaller ones.
