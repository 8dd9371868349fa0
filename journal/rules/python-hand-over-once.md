# Python takes a message or a failure as its very last act

CPython runs signal handlers after each native call, at the start of a function and at the end of a loop's turn. If one
raises there, the call's result is dropped. It runs none after a subscript or an assignment, nor when one Python function
returns to another.

So the native receive and `outcomes` are objects that are subscripted (python/native/handover.cpp), they run no Python
code, and nothing is called between them and the return to the program. All bookkeeping comes before. If there is no
memory for the Python objects, the native result is kept for the next call.

Putting the message back in an `except` block was weighed and left: a second signal can interrupt that too, and the message
might be handed over after it had expired. Dropping it would stop the outcomes of a program that carries on.

tests/python/test_interruptions.py raises inside the package 200 times for each call and mode, and passes on CPython 3.11
to 3.14.
