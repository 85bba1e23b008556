// A library for LD_PRELOAD that fails the file operations of a command in the directory FAULT_DIRECTORY.
// FAULT_INDEX selects one operation, which gets EIO. FAULT_CAPACITY limits the bytes in the directory.

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define ORIGINAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static atomic_long operation_count;
static pthread_mutex_t capacity_mutex = PTHREAD_MUTEX_INITIALIZER;

static bool is_target_path(const char *path) {
    const char *directory = getenv("FAULT_DIRECTORY");
    return strncmp(path, directory, strlen(directory)) == 0;
}

static bool is_target_descriptor(int descriptor) {
    char link[64], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && is_target_path(path);
}

static bool inject_fault(bool is_target, const char *operation) {
    const char *index = getenv("FAULT_INDEX");
    if (!is_target || !index || operation_count++ != atol(index)) return false;
    fprintf(stderr, "injected a fault in %s\n", operation);
    errno = EIO;
    return true;
}

static long measure_used_bytes(void) {
    long byte_count = 0;
    DIR *directory = ORIGINAL(opendir)(getenv("FAULT_DIRECTORY"));
    struct stat status;
    for (struct dirent *entry; (entry = readdir(directory));) {
        if (fstatat(dirfd(directory), entry->d_name, &status, 0) == 0 && S_ISREG(status.st_mode)) {
            byte_count += status.st_size;
        }
    }
    closedir(directory);
    return byte_count;
}

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = flags & O_CREAT ? va_arg(arguments, int) : 0;
    va_end(arguments);
    return inject_fault(is_target_path(path), "open") ? -1 : ORIGINAL(open64)(path, flags, mode);
}

DIR *opendir(const char *path) {
    return inject_fault(is_target_path(path), "opendir") ? NULL : ORIGINAL(opendir)(path);
}

int unlink(const char *path) {
    return inject_fault(is_target_path(path), "unlink") ? -1 : ORIGINAL(unlink)(path);
}

int fsync(int descriptor) {
    return inject_fault(is_target_descriptor(descriptor), "fsync") ? -1 : ORIGINAL(fsync)(descriptor);
}

ssize_t write(int descriptor, const void *bytes, size_t length) {
    bool is_target = is_target_descriptor(descriptor);
    if (inject_fault(is_target, "write")) return -1;
    const char *capacity = getenv("FAULT_CAPACITY");
    if (!is_target || !capacity) return ORIGINAL(write)(descriptor, bytes, length);
    pthread_mutex_lock(&capacity_mutex);
    long free_bytes = atol(capacity) - measure_used_bytes();
    ssize_t result = -1;
    if (free_bytes > 0) result = ORIGINAL(write)(descriptor, bytes, length < free_bytes ? length : free_bytes);
    pthread_mutex_unlock(&capacity_mutex);
    if (free_bytes <= 0) errno = ENOSPC;
    return result;
}
