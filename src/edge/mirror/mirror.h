// A viewer loop's own copy of what the control loop knows: the matches and their seals, the cluster map, the
// keys and cluster time. It is read with no lock, and changes only between that loop's tasks.
// journal/loops.md has the reasons.
//
// - Updates are applied whole and in order, so it always shows a state that the control loop has been in.
// - It is told until when the feed is current, and never that it is. If the control loop freezes, the feed
//   lapses here by this loop's own clock.
// - An answer from the control loop follows the updates that it rests on.
// - Each seal and buffer has a count of references that only this loop writes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "edge/mirror/mirror_source.h"
#include "feed/archive/archive_access.h"
#include "feed/match_names.h"

namespace touchline::edge {

class mirror final : public feed::follower, public feed::outage_monitor, feed::archive_access {
 public:
  /// Make it before any loop runs, or on the control loop. The two must have the same monotonic clock.
  mirror(util::scheduler& clock, util::mailbox& inbox, mirror_source& source);

  /// It is only to be read and watched.
  cluster::map_view& view() { return view_; }
  [[nodiscard]] const cluster::cluster_clock& time() const { return time_; }
  [[nodiscard]] const cluster::keys& secrets() const { return secrets_; }
  /// See admin/required_keys.h.
  [[nodiscard]] bool missed_a_rotation() const { return missed_a_rotation_; }

  [[nodiscard]] bool current() const override { return clock_.now_ms() <= times_.current_until_ms; }
  [[nodiscard]] std::optional<millis> confirmed_ms() const override { return times_.confirmed_ms; }
  [[nodiscard]] const feed::match* find(match_id id) const override;
  [[nodiscard]] const feed::match* find(std::string_view name) const override;
  /// It knows only of blobs that live seals name. fetch() gets any other.
  [[nodiscard]] shared_bytes held(std::string_view hash) const override;
  void fetch(std::string_view hash, std::function<void(shared_bytes)> done) override;
  void fetch_ahead(std::string_view hash, std::function<void(shared_bytes)> done) override;
  [[nodiscard]] feed::archive_access* archive() override { return this; }
  [[nodiscard]] std::optional<std::string> unwrap(const model::content_key& key) const override;
  void watch(std::function<void(const feed::match&)> on_change) override;

  [[nodiscard]] bool cut_off() const override;
  void watch_feed(std::function<void()> on_change) override;

  /// For the source.
  void apply(const mirror_update& update);

 private:
  using answer = feed::archive_link::callback;
  using question = std::function<void(feed::edge_feed&, answer)>;
  using fetcher = void (feed::follower::*)(std::string_view, std::function<void(shared_bytes)>);

  struct blob {
    std::weak_ptr<const std::string> at_source;
    mutable std::weak_ptr<const std::string> own;
    millis named_ms = 0;
  };

  void recall(const feed::match& of, segment_number number, callback done) override;
  void recall_named(const feed::match& of, const std::string& name, callback done) override;
  void read_page(const feed::match& of, feed::page_number page, answer done) override;
  void read_blob(const feed::match& of, segment_number number, const std::string& hash, answer done) override;

  void apply(const match_update& change);
  void review_feed();
  void forget_dropped_blobs();
  void fetch_by(fetcher how, const std::string& hash, std::function<void(shared_bytes)> done);
  /// `asked` runs on the control loop, and must hold nothing of this one's. `done` stays here.
  void ask(question asked, answer done);

  util::scheduler& clock_;
  util::address<mirror_source> source_;
  cluster::map_view view_;
  cluster::cluster_clock time_{clock_};
  cluster::keys secrets_;
  bool missed_a_rotation_ = false;
  feed::feed_times times_;
  std::map<match_id, feed::match> matches_;
  feed::match_names names_;
  absl::flat_hash_map<std::string, blob> blobs_;
  absl::flat_hash_map<std::uint64_t, answer> awaited_;
  std::uint64_t asked_ = 0;
  std::vector<std::function<void(const feed::match&)>> watchers_;
  std::vector<std::function<void()>> feed_watchers_;
  bool was_current_ = false;
  bool was_cut_off_ = true;
  util::timer feed_review_{clock_};
  util::timer blob_sweep_{clock_};
  util::addressee<mirror> self_;
};

}  // namespace touchline::edge
