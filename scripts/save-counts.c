// Linked only into the binary that scripts/build trains on. A node never exits of its own accord,
// which is when its counts would be saved, so this saves them on SIGTERM.

#include <signal.h>
#include <unistd.h>

int __llvm_profile_write_file(void);

static void save_and_exit(int number) {
    (void)number;
    _exit(__llvm_profile_write_file());
}

__attribute__((constructor)) static void save_on_sigterm(void) {
    signal(SIGTERM, save_and_exit);
}
