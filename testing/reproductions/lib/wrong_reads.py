"""A disk whose files are sound, but which gives wrong bytes for a few reads."""

import os
import subprocess

from backed_up import FOLDER, must

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fnmatch.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

ssize_t pread64(int file, void *bytes, size_t length, off_t offset) {
    static atomic_long reads;
    ssize_t got = ((typeof(&pread64))dlsym(RTLD_NEXT, "pread64"))(file, bytes, length, offset);
    char link[40], path[500] = "", *how = getenv("WRONG_HOW");
    if (got < atol(getenv("WRONG_LEAST"))) return got;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || fnmatch(getenv("WRONG_MATCH"), path, 0)) return got;
    long number = ++reads;
    if (number > atol(getenv("WRONG_COUNT"))) return got;
    if (!strcmp(how, "zeros")) memset(bytes, 0, got);
    else ((char *)bytes)[!strcmp(how, "last") ? got - 1 : (got / 2 + number) % got] ^= 1;
    dprintf(2, "WRONG READ of %s\n", path);
    return got;
}
"""


def wrong_reads(match, how, count, least=1):
    """The wrapper under which the first reads of those files, of so many bytes at least, are wrong.

    `how` is "zeros", "last" for a bit of the last byte, or "bit" for another bit each time.
    """
    library = f"{FOLDER}/wrong_reads.so"
    if not os.path.exists(library):
        command = ["cc", "-shared", "-fPIC", "-w", "-o", library, "-x", "c", "-"]
        must(subprocess.run(command, input=SOURCE, capture_output=True, text=True))
    settings = {"MATCH": match, "HOW": how, "COUNT": count, "LEAST": least}
    return ["env", f"LD_PRELOAD={library}", *(f"WRONG_{name}={it}" for name, it in settings.items())]


def log_of(name):
    with open(f"{FOLDER}/{name}.log") as log:
        return log.read()
