// RocksDB's half of edges.rs. It only asks Rust, row by row, whether a compaction should begin a new table.

#include <mutex>

#include "rocksdb/sst_partitioner.h"
#include "rocksdb/utilities/object_registry.h"

using namespace rocksdb;

namespace {

// This mirrors the type of the same name in edges.rs.
struct Hooks {
  void* edges;
  bool (*divide)(void* edges, const char* last, size_t last_length, const char* next, size_t next_length,
                 uint64_t table_bytes);
  void (*release)(void* edges);
};

class Partitioner : public SstPartitioner {
 public:
  explicit Partitioner(const Hooks& hooks) : hooks_(hooks) {}

  const char* Name() const override { return "Edges"; }

  PartitionerResult ShouldPartition(const PartitionerRequest& request) override {
    const Slice &last = *request.prev_user_key, &next = *request.current_user_key;
    const uint64_t bytes = request.current_output_file_size;
    return hooks_.divide(hooks_.edges, last.data(), last.size(), next.data(), next.size(), bytes) ? kRequired
                                                                                                  : kNotRequired;
  }

  bool CanDoTrivialMove(const Slice&, const Slice&) override { return true; }

 private:
  const Hooks hooks_;
};

class Factory : public SstPartitionerFactory {
 public:
  explicit Factory(const Hooks& hooks) : hooks_(hooks) {}
  ~Factory() override { hooks_.release(hooks_.edges); }

  const char* Name() const override { return "Edges"; }

  std::unique_ptr<SstPartitioner> CreatePartitioner(const SstPartitioner::Context&) const override {
    return std::make_unique<Partitioner>(hooks_);
  }

 private:
  const Hooks hooks_;
};

thread_local std::unique_ptr<SstPartitionerFactory> offered;

}  // namespace

// The next options that this thread parses get these hooks, if they name the partitioner "offered".
extern "C" void tessera_offer_edges(Hooks hooks) {
  static std::once_flag registered;
  std::call_once(registered, [] {
    ObjectLibrary::Default()->AddFactory<SstPartitionerFactory>(
        "offered", [](const std::string&, std::unique_ptr<SstPartitionerFactory>* owner, std::string*) {
          *owner = std::move(offered);
          return owner->get();
        });
  });
  offered = std::make_unique<Factory>(hooks);
}
