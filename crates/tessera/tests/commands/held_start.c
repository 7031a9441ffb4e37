// Preloaded into a node, this keeps it from reading its journal while the file that $HELD_START names exists.

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

DIR *opendir(const char *path) {
    char thread[16];
    prctl(PR_GET_NAME, thread);
    int is_held = strcmp(thread, "replay") == 0 && strstr(path, "current/journal");
    while (is_held && access(getenv("HELD_START"), F_OK) == 0) usleep(10000);
    return ((DIR *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
}
