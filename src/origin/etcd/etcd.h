// The origins' one place of agreement. Every read and write is an etcd transaction, and meant to be
// linearizable. A slow attempt is repeated at another member while it is still in flight, so a transaction
// may run twice, or run although it is reported unanswered. Guard each write with a condition that the write
// makes false, and when a condition fails, read what is there: it may be your own write.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "rpc/retry.h"
#include "util/types.h"

namespace touchline::origin {

/// etcd's clock: it rises by one with every transaction that writes.
using revision = std::int64_t;

/// Keys are relative to the cluster's prefix.
struct key_value {
  std::string key;
  std::string value;
  revision modified = 0;
};

/// Holds if the key was last written at this revision. 0 means that it does not exist.
struct unchanged {
  std::string key;
  revision modified = 0;
};

/// Holds if the key has a value between these two, in the order of their bytes.
struct required_value {
  std::string key;
  std::string above;
  std::string below;

  [[nodiscard]] bool admits(const std::string& value) const { return above < value && value < below; }
};

/// The keys in [first, end), or `first` alone if `end` is empty.
struct key_range {
  std::string first;
  std::string end;
  std::int64_t limit = 0;       // reads only; 0 is no limit
  revision modified_after = 0;  // reads only: leaves out keys that have not been written since
  revision as_of = 0;           // reads only: an earlier revision to read at, until it is compacted

  /// `prefix` must not be empty or end in the byte 0xff.
  static key_range under(const std::string& prefix) {
    key_range range{.first = prefix, .end = prefix};
    ++range.end.back();
    return range;
  }
};

/// If every condition holds, the writes happen. Either way the reads then see the outcome.
/// etcd takes at most 128 operations and 1.5 MiB in one.
struct transaction {
  std::vector<unchanged> conditions;
  std::vector<std::pair<std::string, std::string>> puts;
  std::vector<key_range> erases;
  std::vector<key_range> reads;
  std::vector<key_range> reads_on_conflict;  // these follow `reads`, and only if a condition fails
  std::optional<required_value> guard;       // one more condition, which etcd_store sets
  /// Even if it only reads, it takes its turn in etcd's log, at the cost of a flush. Other reads can be stale
  /// after a member was paused (https://github.com/etcd-io/etcd/issues/20418).
  bool logged = false;
  /// Writes that go with it and share its revision, though each holds or fails by itself. They have no keys
  /// in common, and no groups of their own.
  std::vector<transaction> group;

  [[nodiscard]] bool writes() const { return !puts.empty() || !erases.empty() || !group.empty(); }
};

struct outcome {
  std::string error;     // empty if etcd answered; otherwise only `corrupt` is set
  bool corrupt = false;  // the error is a value that fails its checksum
  bool held = false;     // every condition held
  revision at = 0;       // what the reads saw, and the `modified` of whatever was written
  std::vector<std::vector<key_value>> reads;  // one list for each range asked, in order of key
  std::int64_t term = 0;                      // rises with each election
  std::vector<outcome> group;                 // if it held, of each in the transaction's group

  [[nodiscard]] bool answered() const { return error.empty(); }
};

class etcd {
 public:
  using callback = std::function<void(outcome)>;

  /// Pending callbacks never run.
  virtual ~etcd() = default;

  /// `done` runs once, never before this returns, and within about 3 s.
  virtual void run(const transaction& work, callback done) = 0;
  /// For a `done` that finds its answer damaged: the next call goes to another member first.
  virtual void change_member() {}
  /// That origin has just written a match's video head. etcd's leader is kept near the one that writes most.
  virtual void note_video_write(node_id /*origin*/) {}

  /// For callers that try until they are answered.
  rpc::retry_budget& retries() { return retries_; }

 private:
  rpc::retry_budget retries_;
};

}  // namespace touchline::origin
