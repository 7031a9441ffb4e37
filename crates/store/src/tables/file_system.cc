// RocksDB's half of file_system.rs. It only forwards: the writes and checks of table files, the reads of compactions and
// the deletion of table files go to Rust, and all else goes to the ordinary file system.

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <utility>

#include "rocksdb/env.h"
#include "rocksdb/file_system.h"

using namespace rocksdb;

// As in RocksDB's c.cc, which has no call that makes one from an Env.
struct rocksdb_env_t {
  Env* rep;
  bool is_default;
};

// These two mirror the types of the same names in file_system.rs.
enum class Cause : uint8_t { kFlush, kCompaction, kOther };

struct Hooks {
  void* context;
  int (*write)(void* context, Cause, int file, uint64_t offset, const char* bytes, size_t length);
  void (*read)(void* context, void (*run)(void* read), void* read);
  int (*check)(const char* path, bool* is_sound);
  int (*remove)(void* context, const char* path);
  void (*release)(void* context);
};

namespace {

Cause CauseOf(const IOOptions& options) {
  if (options.io_activity == Env::IOActivity::kFlush) return Cause::kFlush;
  return options.io_activity == Env::IOActivity::kCompaction ? Cause::kCompaction : Cause::kOther;
}

bool IsTable(const std::string& path) { return path.ends_with(".sst"); }

IOStatus StatusOf(int error, const char* doing, const std::string& path) {
  if (error == 0) return IOStatus::OK();
  const std::string context = std::string("While ") + doing + " " + path;
  if (error == ENOENT) return IOStatus::PathNotFound(context, strerror(error));
  if (error != ENOSPC) return IOStatus::IOError(context, strerror(error));
  IOStatus status = IOStatus::NoSpace(context, strerror(error));
  status.SetRetryable(true);
  return status;
}

class TableWriter : public FSWritableFile {
 public:
  TableWriter(const Hooks& hooks, std::string path, int file) : hooks_(hooks), path_(std::move(path)), file_(file) {}

  ~TableWriter() override { Close(IOOptions(), nullptr).PermitUncheckedError(); }

  using FSWritableFile::Append;
  IOStatus Append(const Slice& bytes, const IOOptions& options, IODebugContext*) override {
    cause_ = CauseOf(options);
    const int error = hooks_.write(hooks_.context, cause_, file_, size_, bytes.data(), bytes.size());
    if (error == 0) size_ += bytes.size();
    return StatusOf(error, "appending to", path_);
  }

  IOStatus Flush(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }

  // A table is synced once, when it is whole. Those that are written outside RocksDB are checked by their writer.
  IOStatus Sync(const IOOptions&, IODebugContext*) override {
    if (fsync(file_) != 0) return StatusOf(errno, "syncing", path_);
    bool is_sound = true;
    const int error = cause_ == Cause::kOther ? 0 : hooks_.check(path_.c_str(), &is_sound);
    if (!is_sound) return IOStatus::Corruption("a new table is malformed, as after a fault of the machine's memory");
    return StatusOf(error, "pread of", path_);
  }

  IOStatus Close(const IOOptions&, IODebugContext*) override {
    const int file = std::exchange(file_, -1);
    return StatusOf(file < 0 || close(file) == 0 ? 0 : errno, "closing", path_);
  }

  uint64_t GetFileSize(const IOOptions&, IODebugContext*) override { return size_; }

 private:
  const Hooks& hooks_;
  const std::string path_;
  int file_;
  uint64_t size_ = 0;
  Cause cause_ = Cause::kOther;
};

class TableReader : public FSRandomAccessFileOwnerWrapper {
 public:
  TableReader(const Hooks& hooks, std::unique_ptr<FSRandomAccessFile> file)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), hooks_(hooks) {}

  IOStatus Read(uint64_t offset, size_t length, const IOOptions& options, Slice* result, char* scratch,
                IODebugContext* debug) const override {
    IOStatus status;
    auto read = [&] { status = target()->Read(offset, length, options, result, scratch, debug); };
    if (CauseOf(options) == Cause::kCompaction) {
      hooks_.read(hooks_.context, [](void* erased) { (*static_cast<decltype(read)*>(erased))(); }, &read);
    } else {
      read();
    }
    return status;
  }

  // Nobody could wait for the kernel's read-ahead. When this is refused, a compaction reads ahead by `Read`.
  IOStatus Prefetch(uint64_t offset, size_t length, const IOOptions& options, IODebugContext* debug) override {
    if (CauseOf(options) == Cause::kCompaction) return IOStatus::NotSupported();
    return target()->Prefetch(offset, length, options, debug);
  }

 private:
  const Hooks& hooks_;
};

class BudgetedFileSystem : public FileSystemWrapper {
 public:
  explicit BudgetedFileSystem(const Hooks& hooks) : FileSystemWrapper(FileSystem::Default()), hooks_(hooks) {}

  ~BudgetedFileSystem() override { hooks_.release(hooks_.context); }

  const char* Name() const override { return "BudgetedFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const FileOptions& options,
                           std::unique_ptr<FSWritableFile>* result, IODebugContext* debug) override {
    if (!IsTable(path)) return target()->NewWritableFile(path, options, result, debug);
    const int file = open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644);
    if (file < 0) return StatusOf(errno, "creating", path);
    *result = std::make_unique<TableWriter>(hooks_, path, file);
    return IOStatus::OK();
  }

  IOStatus NewRandomAccessFile(const std::string& path, const FileOptions& options,
                               std::unique_ptr<FSRandomAccessFile>* result, IODebugContext* debug) override {
    IOStatus status = target()->NewRandomAccessFile(path, options, result, debug);
    if (status.ok()) *result = std::make_unique<TableReader>(hooks_, std::move(*result));
    return status;
  }

  IOStatus DeleteFile(const std::string& path, const IOOptions& options, IODebugContext* debug) override {
    if (!IsTable(path)) return target()->DeleteFile(path, options, debug);
    return StatusOf(hooks_.remove(hooks_.context, path.c_str()), "deleting", path);
  }

 private:
  const Hooks hooks_;
};

}  // namespace

extern "C" rocksdb_env_t* tessera_budgeted_env(Hooks hooks) {
  return new rocksdb_env_t{NewCompositeEnv(std::make_shared<BudgetedFileSystem>(hooks)).release(), false};
}
