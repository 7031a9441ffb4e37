// RocksDB's half of id_filters.rs. It wraps the usual Bloom filter, and lets Rust keep keys out of it and add a tail to it.

#include <algorithm>
#include <memory>
#include <string>

#include "rocksdb/filter_policy.h"
#include "rocksdb/utilities/object_registry.h"
#include "table/block_based/filter_policy_internal.h"

using namespace rocksdb;

namespace {

// These two mirror the types of the same names in id_filters.rs.
enum class Verdict : uint8_t { kLacks, kMayHold, kAskBloom };

struct Hooks {
  uint8_t family;
  void* (*begin)(uint8_t family);
  bool (*add)(void* tail, const char* key, size_t length);
  void (*finish)(void* tail, void (*take)(void* to, const char* bytes, size_t length), void* to);
  void (*release)(void* tail);
  size_t (*bloom_bytes)(const char* filter, size_t length);
  Verdict (*judge)(uint8_t family, const char* filter, size_t filter_length, const char* key, size_t length);
};

class Builder : public FilterBitsBuilder {
 public:
  Builder(const Hooks& hooks, FilterBitsBuilder* bloom)
      : hooks_(hooks), bloom_(bloom), tail_(hooks.begin(hooks.family), hooks.release) {}

  void AddKey(const Slice& key) override {
    if (hooks_.add(tail_.get(), key.data(), key.size())) {
      has_ids_ = true;
    } else {
      bloom_->AddKey(key);
    }
  }

  void AddKeyAndAlt(const Slice& key, const Slice& alt) override {
    AddKey(key);
    AddKey(alt);
  }

  Slice Finish(std::unique_ptr<const char[]>* owner) override {
    const Slice bloom = bloom_->Finish(owner);
    if (!has_ids_) return bloom;
    std::string filter = bloom.ToString();
    const auto take = [](void* to, const char* bytes, size_t length) {
      static_cast<std::string*>(to)->append(bytes, length);
    };
    hooks_.finish(tail_.get(), take, &filter);
    char* const bytes = new char[filter.size()];
    std::ranges::copy(filter, bytes);
    owner->reset(bytes);
    return {bytes, filter.size()};
  }

  // RocksDB writes no filter that has no entry.
  size_t EstimateEntriesAdded() override { return bloom_->EstimateEntriesAdded() + has_ids_; }
  size_t ApproximateNumEntries(size_t bytes) override { return bloom_->ApproximateNumEntries(bytes); }
  size_t CalculateSpace(size_t entries) override { return bloom_->CalculateSpace(entries); }
  double EstimatedFpRate(size_t entries, size_t bytes) override { return bloom_->EstimatedFpRate(entries, bytes); }

 private:
  const Hooks hooks_;
  const std::unique_ptr<FilterBitsBuilder> bloom_;
  const std::unique_ptr<void, void (*)(void*)> tail_;
  bool has_ids_ = false;
};

class Reader : public FilterBitsReader {
 public:
  Reader(const Hooks& hooks, const Slice& filter, FilterBitsReader* bloom)
      : hooks_(hooks), filter_(filter), bloom_(bloom) {}

  using FilterBitsReader::MayMatch;
  bool MayMatch(const Slice& key) override {
    const Verdict verdict = hooks_.judge(hooks_.family, filter_.data(), filter_.size(), key.data(), key.size());
    return verdict == Verdict::kAskBloom ? bloom_->MayMatch(key) : verdict == Verdict::kMayHold;
  }

 private:
  const Hooks hooks_;
  // RocksDB keeps its bytes for as long as this.
  const Slice filter_;
  const std::unique_ptr<FilterBitsReader> bloom_;
};

class Policy : public FilterPolicy {
 public:
  Policy(std::string name, const Hooks& hooks, double bits_per_key)
      : name_(std::move(name)), hooks_(hooks), bloom_(NewBloomFilterPolicy(bits_per_key)) {}

  const char* Name() const override { return name_.c_str(); }
  const char* CompatibilityName() const override { return bloom_->CompatibilityName(); }

  FilterBitsBuilder* GetBuilderWithContext(const FilterBuildingContext& context) const override {
    return new Builder(hooks_, bloom_->GetBuilderWithContext(context));
  }

  FilterBitsReader* GetFilterBitsReader(const Slice& filter) const override {
    const size_t bloom_bytes = hooks_.bloom_bytes(filter.data(), filter.size());
    FilterBitsReader* const bloom = bloom_->GetFilterBitsReader({filter.data(), bloom_bytes});
    return bloom_bytes == filter.size() ? bloom : new Reader(hooks_, filter, bloom);
  }

 private:
  const std::string name_;
  const Hooks hooks_;
  const std::unique_ptr<const FilterPolicy> bloom_;
};

}  // namespace

extern "C" void tessera_register_id_filter(const char* name, Hooks hooks, double bits_per_key) {
  ObjectLibrary::Default()->AddFactory<const FilterPolicy>(
      name, [=](const std::string& name, std::unique_ptr<const FilterPolicy>* owner, std::string*) {
        *owner = std::make_unique<Policy>(name, hooks, bits_per_key);
        return owner->get();
      });
}
