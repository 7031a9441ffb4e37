// Preloaded into a command, this lets it connect to no port but $ONLY_PORT, as from outside a load balancer.

#define _GNU_SOURCE
#include <errno.h>
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int socket, const struct sockaddr *address, socklen_t length) {
    if (ntohs(((const struct sockaddr_in *)address)->sin_port) == atoi(getenv("ONLY_PORT"))) {
        return syscall(SYS_connect, socket, address, length);
    }
    errno = ENETUNREACH;
    return -1;
}
