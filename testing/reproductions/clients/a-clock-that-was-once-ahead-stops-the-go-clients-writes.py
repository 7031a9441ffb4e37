#!/usr/bin/env python3
"""The clock of a Go application's machine is a day ahead for a moment, and is then set right. One write falls into that
moment, and is rightly refused.

What must happen: wrong clocks cost only time, an id is refused only while its client's clock is over an hour ahead, and
once a fault ends everything goes on by itself (docs/promises.md, Fault model, 7 and 10). So later writes commit.

What happens: every later write of that process is rejected with OUT_OF_RANGE, even by a new client, until the process
is restarted or the true time has caught up. The error blames a clock that is right.

Cause: `NewID` in clients/go/id.go calls `uuid.NewV7`, which keeps the greatest time that it has seen in a global, and
never gives an earlier one. The other clients read the clock for each id. Go could do so too.

Go reads the clock without the C library. So the application runs, unchanged, under a tracer that hides the vDSO from
it and adds to what `clock_gettime` answers. That needs `cc` and x86-64. CONTROL=1 leaves the clock alone.
"""

import subprocess
import time

from scene import CONTROL, FOLDER, Cluster, end, go_program, spawn

APPLICATION = """package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"time"

	tessera "tessera.example/tessera.git/clients/go"
)

func main() {
	var client *tessera.Client
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var err error
		if lines.Text() == "new" {
			if client, err = tessera.Connect(context.Background(), os.Args[1:], tessera.Options{}); err != nil {
				panic(err)
			}
		}
		receipt, err := client.Transact(context.Background(), tessera.NewTransaction().Add("acct/alice", 1))
		fmt.Println(time.Now().Unix(), receipt.Committed(), err)
	}
}
"""
TRACER = r"""// tracer FILE PROGRAM...: the program's time of day is ahead by as many seconds as the file has bytes.
#include <elf.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

int main(int count, char **words) {
    pid_t child = fork();
    if (!child) {
        struct sock_filter rules[] = {
            BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
            BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_clock_gettime, 0, 3),
            BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args)),
            BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, CLOCK_REALTIME, 0, 1),
            BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRACE),
            BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
        };
        ptrace(PTRACE_TRACEME, 0, 0, 0);
        raise(SIGSTOP);
        prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){6, rules});
        return execv(words[2], words + 2);
    }
    int status;
    waitpid(child, &status, 0);
    ptrace(PTRACE_SETOPTIONS, child, 0, PTRACE_O_TRACECLONE | PTRACE_O_TRACEEXEC | PTRACE_O_TRACESECCOMP | PTRACE_O_EXITKILL);
    ptrace(PTRACE_CONT, child, 0, 0);
    for (pid_t thread; (thread = waitpid(-1, &status, __WALL)) > 0;) {
        if (!WIFSTOPPED(status)) continue;
        struct user_regs_struct registers;
        ptrace(PTRACE_GETREGS, thread, 0, &registers);
        int event = status >> 16;
        if (event == PTRACE_EVENT_EXEC) {
            long *word = (long *)registers.rsp + 1;
            for (int lists = 0; lists < 2; word++) lists += !ptrace(PTRACE_PEEKDATA, thread, word, 0);
            for (long kind; (kind = ptrace(PTRACE_PEEKDATA, thread, word, 0)); word += 2)
                if (kind == AT_SYSINFO_EHDR) ptrace(PTRACE_POKEDATA, thread, word, AT_IGNORE);
        } else if (event == PTRACE_EVENT_SECCOMP) {
            struct timespec now;
            struct stat file = {0};
            clock_gettime(CLOCK_REALTIME, &now);
            stat(words[1], &file);
            ptrace(PTRACE_POKEDATA, thread, registers.rsi, now.tv_sec + file.st_size);
            ptrace(PTRACE_POKEDATA, thread, registers.rsi + 8, now.tv_nsec);
            registers.orig_rax = -1, registers.rax = 0;
            ptrace(PTRACE_SETREGS, thread, 0, &registers);
        }
        ptrace(PTRACE_CONT, thread, 0, event || WSTOPSIG(status) == SIGSTOP ? 0L : (long)WSTOPSIG(status));
    }
}
"""

subprocess.run(["cc", "-O", "-xc", "-", "-o", FOLDER / "tracer"], input=TRACER, text=True, check=True)
program, cluster, lead = go_program("application", APPLICATION), Cluster(), FOLDER / "lead"
application = spawn(FOLDER / "tracer", lead, program, cluster.addresses, stdin=-1, stdout=-1, text=True)


def pay(word, seconds_ahead):
    lead.write_bytes(bytes(seconds_ahead))
    print(word, file=application.stdin, flush=True)
    clock, committed, error = application.stdout.readline().strip().split(" ", 2)
    abs(int(clock) - time.time() - seconds_ahead) < 30 or end(2, "the application's clock was not set")
    print(f"clock {seconds_ahead:+} s, {word} client: committed {committed}, error {error}")
    return committed == "true"


pay("new", 0) or end(2, "the first payment failed")
pay("same", 0 if CONTROL else 86_400)
paid = [time.sleep(2) or pay(word, 0) for word in ["same"] * 9 + ["new"]]
if all(paid[-3:]):
    end(0, "writes commit while the clock is right")
end(1, f"{paid.count(False)} of {len(paid)} writes were rejected in the 20 s after the clock was set right")
