"""Runs Python's asyncio client with every transaction in a batch. The suite's few calls would seldom make one."""

import runpy

from tessera import _batch

_batch.ALONE = 0
runpy.run_module("asyncio_driver", run_name="__main__")
