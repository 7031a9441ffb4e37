// RocksDB's half of block_ends.rs. It puts off the end of a block until its entry in the index is small beside it.

#include <memory>
#include <mutex>
#include <string>

#include "rocksdb/comparator.h"
#include "rocksdb/flush_block_policy.h"
#include "rocksdb/utilities/object_registry.h"

using namespace rocksdb;

namespace {

constexpr char kName[] = "ShortIndex";
// A block is at least so many times as long as its key in the index.
constexpr uint64_t kBlockPerIndexKey = 64;
// The sequence number and the type, which follow a key inside a table.
constexpr size_t kKeySuffixBytes = 8;

class Policy : public FlushBlockPolicy {
 public:
  Policy(const BlockBasedTableOptions& options, const BlockBuilder& block)
      : block_(block),
        usual_bytes_(options.block_size),
        usual_(FlushBlockBySizePolicyFactory().NewFlushBlockPolicy(options, block)) {}

  // Whether the block ends before this entry.
  bool Update(const Slice& entry_key, const Slice& value) override {
    const Slice key(entry_key.data(), entry_key.size() - kKeySuffixBytes);
    bool ends = usual_->Update(entry_key, value);
    if (ends) {
      // This turns it into the key that the index would get.
      BytewiseComparator()->FindShortestSeparator(&last_key_, key);
      const uint64_t least_bytes = kBlockPerIndexKey * last_key_.size();
      ends = least_bytes <= usual_bytes_ || EndingAt(least_bytes)->Update(entry_key, value);
    }
    last_key_.assign(key.data(), key.size());
    return ends;
  }

 private:
  // Only RocksDB's own policy can see how long the block is.
  std::unique_ptr<FlushBlockPolicy> EndingAt(uint64_t bytes) const {
    return std::unique_ptr<FlushBlockPolicy>(FlushBlockBySizePolicyFactory::NewFlushBlockPolicy(bytes, 0, block_));
  }

  const BlockBuilder& block_;
  const uint64_t usual_bytes_;
  const std::unique_ptr<FlushBlockPolicy> usual_;
  std::string last_key_;
};

class Factory : public FlushBlockPolicyFactory {
 public:
  const char* Name() const override { return kName; }

  FlushBlockPolicy* NewFlushBlockPolicy(const BlockBasedTableOptions& options,
                                        const BlockBuilder& block) const override {
    return new Policy(options, block);
  }
};

}  // namespace

extern "C" void tessera_register_block_ends() {
  static std::once_flag registered;
  std::call_once(registered, [] {
    ObjectLibrary::Default()->AddFactory<FlushBlockPolicyFactory>(
        kName, [](const std::string&, std::unique_ptr<FlushBlockPolicyFactory>* owner, std::string*) {
          *owner = std::make_unique<Factory>();
          return owner->get();
        });
  });
}
