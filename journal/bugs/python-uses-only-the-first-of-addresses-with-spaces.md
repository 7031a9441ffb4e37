# Python used only the first of a list of addresses with spaces

Status: fixed.

**Found by** an independent, model-run test of the clients against every promise.

**How it showed.** With `"a:1, b:1, c:1"`, a Python application could not start while the first node was down. The command and the other clients could.

**Cause.** `Client` split the list at its commas and kept the spaces. `Feed` had its own copy of that line, which removed them.

**Fix.** Both use one function.

**Cost.** None.

**Test.** `test_addresses_may_have_spaces_between_them`, in `test_python_client.py`.
