# The manual's `install_node` writes an empty config for a zone with a region

Status: fixed.

**Who found it.** An independent, model-run test of a month's end under TLS, on `ec2cf762`.

**How it showed.** `install_node db2 eu-west/1a` returned 0, and the node's config file was empty.

**Cause.** The zone's slash ended an expression of `sed`. No test ran the function, and the stories that follow the manual have their own copy of it in Python.

**Fix.** That expression has another separator. The function's other arguments are host names, which have no slash. It cost nothing.

**Test.** `testing/acceptance/test_operations.py` runs the function as the manual has it.
