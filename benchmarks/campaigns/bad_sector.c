// With LD_PRELOAD, reads of one byte of one file fail with EIO until a write covers that byte.
// The file BAD_SECTOR_PATH has two 64-bit integers: the inode, or 0 for none, and the offset.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#define CALL_NEXT(name, ...) ({ \
    static __typeof__(name) *next; \
    if (!next) next = dlsym(RTLD_NEXT, #name); \
    next(__VA_ARGS__); \
})

static struct { unsigned long inode; long offset; } *sector;

__attribute__((constructor)) static void map_sector(void) {
    int descriptor = open(getenv("BAD_SECTOR_PATH"), O_RDWR);
    sector = mmap(0, sizeof *sector, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    close(descriptor);
}

// A negative `start` stands for the descriptor's position.
static int covers_sector(int descriptor, off64_t start, size_t byte_count) {
    struct stat64 status;
    if (!sector || !sector->inode || fstat64(descriptor, &status)) return 0;
    if (status.st_ino != sector->inode || !S_ISREG(status.st_mode)) return 0;
    if (status.st_size <= sector->offset) return sector->inode = 0;
    if (start < 0) start = lseek64(descriptor, 0, SEEK_CUR);
    return start <= sector->offset && (size_t)(sector->offset - start) < byte_count;
}

ssize_t read(int descriptor, void *buffer, size_t byte_count) {
    if (covers_sector(descriptor, -1, byte_count)) return errno = EIO, -1;
    return CALL_NEXT(read, descriptor, buffer, byte_count);
}

ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off64_t start) {
    if (covers_sector(descriptor, start, byte_count)) return errno = EIO, -1;
    return CALL_NEXT(pread64, descriptor, buffer, byte_count, start);
}

ssize_t write(int descriptor, const void *buffer, size_t byte_count) {
    if (covers_sector(descriptor, -1, byte_count)) sector->inode = 0;
    return CALL_NEXT(write, descriptor, buffer, byte_count);
}

ssize_t pwritev64v2(int descriptor, const struct iovec *parts, int count, off64_t start, int flags) {
    ssize_t byte_count = CALL_NEXT(pwritev64v2, descriptor, parts, count, start, flags);
    if (byte_count > 0 && covers_sector(descriptor, start, byte_count)) sector->inode = 0;
    return byte_count;
}
