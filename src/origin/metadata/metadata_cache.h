// This origin's copy of every match. Other origins tell it of their writes at once, and it reads etcd four
// times a second, which is its only ground for being current. Each write raises etcd's revision by one, so
// the revision shows whether it has missed any. Only then does it scan the heads, which costs etcd a read a
// match.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/map_view.h"
#include "feed/origin/source.h"
#include "model/types.h"
#include "origin/blobs/replicated_blob_store.h"
#include "origin/etcd/etcd.h"
#include "origin/metadata/group_commit.h"
#include "origin/metadata/match_metadata.h"
#include "rpc/transport.h"

namespace touchline::origin {

/// Lateness comes and goes under a steady load, and a creation that is refused is soon repeated.
constexpr millis overload_lasts_ms = 5000;

class metadata_cache final : public feed::source {
 public:
  metadata_cache(util::scheduler& clock, rpc::transport& peers, const cluster::map_view& view, etcd& store,
                 replicated_blob_store& blobs);

  [[nodiscard]] bool current() const override;
  [[nodiscard]] std::optional<millis> confirmed_ms() const override { return complete_poll_ms_; }
  [[nodiscard]] std::vector<feed::match_head> heads() const override;
  [[nodiscard]] std::optional<feed::match_head> head(match_id match) const override;
  [[nodiscard]] std::shared_ptr<const model::seal> find(match_id match, segment_number number) const override;
  void read(std::string_view hash, std::function<void(shared_bytes)> done) override;
  void watch(std::function<void(match_id)> on_change) override;

  /// Since confirmed_ms(), which is long ago if there is none.
  [[nodiscard]] millis age_ms() const;
  /// Null if it is not known here, or is deleted. The address is stable.
  [[nodiscard]] const match_metadata* match(std::string_view name) const;
  /// The newest match that has had the name, even if it is deleted.
  [[nodiscard]] const match_metadata* last_named(std::string_view name) const;
  /// Deleted ones too.
  [[nodiscard]] const std::map<match_id, match_metadata>& matches() const { return matches_; }
  /// The lowest id that is not known to have a record.
  [[nodiscard]] match_id first_gap() const;
  /// That id, unless the edges may have used it.
  [[nodiscard]] std::optional<match_id> free_id() const;
  /// Nothing if it is not known yet.
  void set_highest_at_edges(std::optional<match_id> id) { highest_at_edges_ = id; }
  /// Nothing unless it is current and knows every record.
  [[nodiscard]] std::optional<std::set<std::string>> needed_blobs() const;

  [[nodiscard]] std::size_t busy_matches() const { return writes_.busy_matches(); }
  [[nodiscard]] millis tracking_hold_ms() const { return writes_.tracking_hold_ms(); }
  /// Many live matches are late at this origin. The others hear of that with its writes, since they share
  /// etcd.
  void note_overload();
  /// Whether any origin has been so in the last few seconds.
  [[nodiscard]] bool is_overloaded() const {
    return overloaded_here_.pending() || overloaded_elsewhere_.pending();
  }

  /// Runs a transaction on one match. When `done` runs, the copy holds what was written or, after a conflict,
  /// the match's heads as they then were.
  void commit(match_id id, transaction work, etcd::callback done);
  /// For a frequent write to keys of no match. Origins tell each other of it, since a revision that they
  /// cannot account for makes each read every head, which costs etcd as much as if all had changed.
  void write(transaction work, etcd::callback done);
  /// Brings every head up to date, and reads `also`, whose results come first.
  void refresh(std::vector<key_range> also, etcd::callback done);
  /// The same with nothing else to read. Callers that come together share one read, made after they came.
  void refresh_together(etcd::callback done);
  /// Runs whenever the cache may have gained something, with the matches whose copies may have.
  using progress_handler = std::function<void(const std::set<match_id>&)>;
  void on_progress(progress_handler handler) { on_progress_.push_back(std::move(handler)); }

 private:
  enum class gap : std::uint8_t { seals, batches, batch_blob };

  void load_page_of_heads(key_range rest);
  void poll();
  void on_polled(millis sent_ms, const outcome& result);
  void run(const transaction& work, etcd::callback done);
  [[nodiscard]] bool knows_every_write_to(revision last) const;
  void note_write(revision at);
  void broadcast(const commit_notice& notice);
  void on_commit_notice(node_id from, const commit_notice& notice);
  void note_writer(node_id origin, const std::string& key);
  /// False if this release cannot read it.
  bool absorb(const key_value& entry);
  outcome absorb(outcome result);
  void settle();
  void send_refresh();
  void fill(std::span<const match_id> ids, gap lacking);
  void fill_blob(match_id id);
  [[nodiscard]] key_range next_records(match_id id, gap lacking);

  util::scheduler& clock_;
  rpc::transport& peers_;
  const cluster::map_view& view_;
  etcd& store_;
  replicated_blob_store& blobs_;
  group_commit writes_;

  std::map<match_id, match_metadata> matches_;
  std::map<std::string, match_id, std::less<>> ids_;
  std::set<match_id> unsettled_;  // these have changed, or lack records
  std::set<std::pair<match_id, gap>> filling_;
  revision newest_ = 0;                 // the highest that etcd or an origin has named
  revision polled_at_ = 0;              // every head has been read as of this
  std::set<revision> known_writes_;     // later ones, that have been absorbed whole
  bool expects_unknown_writes_ = true;  // the last read found some, as every read of a shared etcd may
  std::optional<key_range> unread_heads_ = all_heads(0);  // at the start
  millis answered_ms_ = clock_.now_ms();                  // when etcd last gave an answer that was believed
  int open_polls_ = 0;
  int open_refreshes_ = 0;
  int open_fills_ = 0;
  std::vector<etcd::callback> awaiting_refresh_;
  std::optional<millis> polled_ms_;
  std::optional<millis> complete_poll_ms_;  // the last poll all of whose seals are held
  std::optional<match_id> highest_at_edges_ = 0;
  bool gone_back_ = false;  // for good, since other users of etcd can raise its revision again
  bool was_current_ = false;

  std::vector<std::function<void(match_id)>> watchers_;
  std::vector<progress_handler> on_progress_;
  util::timer next_poll_;
  util::timer overloaded_here_{clock_};
  util::timer overloaded_elsewhere_{clock_};
};

}  // namespace touchline::origin
