"""Damage to a disk beneath its file system, as rot does it: no call is made on the file, and no time changes."""
import ctypes, fcntl, os, struct

FIBMAP, MADV_PAGEOUT, SYS_PROCESS_MADVISE = 1, 21, 440


def rot(path, disk_image, rng):
    """Spoils some bytes in every block of a file of an ext4 on a loop device."""
    with open(path, "rb") as file, open(disk_image, "r+b") as disk:
        os.fsync(file.fileno())
        size = os.fstatvfs(file.fileno()).f_bsize
        for number in range(os.fstat(file.fileno()).st_size // size):
            block, = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", number)))
            if block:
                os.pwrite(disk.fileno(), rng.randbytes(64), block * size + rng.randrange(size - 64))


def evict(path, pids):
    """Asks Linux to drop a file's pages, also where these processes map them. It may keep some."""
    inode = os.stat(path).st_ino
    for pid in pids:
        try:
            mappings = [line.split() for line in open(f"/proc/{pid}/maps")]
            process = os.pidfd_open(pid)
        except OSError:
            continue  # it has ended
        for words in mappings:
            if words[4] == str(inode):
                start, end = (int(address, 16) for address in words[0].split("-"))
                ctypes.CDLL(None).syscall(SYS_PROCESS_MADVISE, process, (ctypes.c_size_t * 2)(start, end - start), 1, MADV_PAGEOUT, 0)
        os.close(process)
    with open(path, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
