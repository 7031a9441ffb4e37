// RocksDB's half of edges.rs. It asks Rust for the next edge, and ends the table when a row has passed that.

#include <mutex>
#include <string>

#include "rocksdb/sst_partitioner.h"
#include "rocksdb/utilities/object_registry.h"

using namespace rocksdb;

namespace {

// This mirrors the type of the same name in edges.rs.
struct Hooks {
  void* edges;
  uint64_t (*table_bytes_min)(void* edges);
  void (*find)(void* edges, const char* key, size_t length, void (*take)(void* to, const char* edge, size_t length),
               void* to);
  void (*release)(void* edges);
};

class Partitioner : public SstPartitioner {
 public:
  explicit Partitioner(const Hooks& hooks) : hooks_(hooks) {}

  const char* Name() const override { return "Edges"; }

  PartitionerResult ShouldPartition(const PartitionerRequest& request) override {
    if (!is_begun_) FindEdgeAfter(*request.prev_user_key);
    if (edge_.empty() || request.current_user_key->compare(edge_) < 0) return kNotRequired;
    // RocksDB does not ask about the first row of a table.
    const bool divides = request.prev_user_key->compare(edge_) < 0;
    FindEdgeAfter(*request.current_user_key);
    const bool is_large = request.current_output_file_size >= hooks_.table_bytes_min(hooks_.edges);
    return divides && is_large ? kRequired : kNotRequired;
  }

  bool CanDoTrivialMove(const Slice&, const Slice&) override { return true; }

 private:
  void FindEdgeAfter(const Slice& key) {
    const auto take = [](void* to, const char* edge, size_t length) {
      static_cast<std::string*>(to)->assign(edge, length);
    };
    is_begun_ = true;
    hooks_.find(hooks_.edges, key.data(), key.size(), take, &edge_);
  }

  const Hooks hooks_;
  bool is_begun_ = false;
  // Empty if there is no further edge.
  std::string edge_;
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
