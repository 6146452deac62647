#include "origin/metadata/metadata_cache.h"

#include <algorithm>
#include <limits>

#include "cluster/origin_timings.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::origin {
namespace {

constexpr millis poll_period_ms = 250;
constexpr millis poll_retry_ms = 50;
/// Bounds on one read. etcd walks all of a range's keys whatever the limit, so the range is bounded too.
constexpr std::uint64_t indexes_a_read = 1024;
constexpr std::int64_t records_a_read = 256;
constexpr std::int64_t heads_a_read = 128;
constexpr std::size_t ranges_a_read = 100;
/// More would time out in the gateway's queue after etcd had done their work, and keep polls waiting there.
constexpr int max_open_fills = 4;
/// Only an origin that cannot reach etcd gathers this many.
constexpr std::size_t max_known_writes = 4096;

/// A notice has all that its revision wrote.
void add_held_puts(commit_notice& notice, const transaction& work, const outcome& result) {
  if (!result.held) {
    return;
  }
  for (const auto& [key, value] : work.puts) {
    auto& entry = *notice.add_entries();
    entry.set_key(key);
    entry.set_value(value);
  }
  for (std::size_t index = 0; index < work.group.size(); ++index) {
    add_held_puts(notice, work.group[index], result.group.at(index));
  }
}

}  // namespace

metadata_cache::metadata_cache(util::scheduler& clock, rpc::transport& peers, const cluster::map_view& view,
                               etcd& store, replicated_blob_store& blobs)
    : clock_(clock),
      peers_(peers),
      view_(view),
      store_(store),
      blobs_(blobs),
      writes_(clock, std::bind_front(&metadata_cache::write, this)),
      next_poll_(clock) {
  peers_.listen_for<commit_notice>(rpc::channel::origin, [this](node_id from, const commit_notice& notice) {
    on_commit_notice(from, notice);
  });
  poll();
}

bool metadata_cache::current() const {
  return age_ms() < cluster::origin_timings(view_.map()).lease_ms;
}

millis metadata_cache::age_ms() const {
  return complete_poll_ms_ ? clock_.now_ms() - *complete_poll_ms_ : std::numeric_limits<std::int32_t>::max();
}

std::vector<feed::match_head> metadata_cache::heads() const {
  std::vector<feed::match_head> all;
  for (const auto& [id, copy] : matches_) {
    if (const auto& head = copy.complete_head()) {
      all.push_back(*head);
    }
  }
  return all;
}

std::optional<feed::match_head> metadata_cache::head(match_id match) const {
  const auto copy = matches_.find(match);
  return copy == matches_.end() ? std::nullopt : copy->second.complete_head();
}

std::shared_ptr<const model::seal> metadata_cache::find(match_id match, segment_number number) const {
  const auto copy = matches_.find(match);
  if (copy == matches_.end()) {
    return nullptr;
  }
  const auto& head = copy->second.complete_head();
  const auto stored = head && number < head->next ? copy->second.seal(number) : nullptr;
  return stored ? std::shared_ptr<const model::seal>(stored, &stored->sealed()) : nullptr;
}

void metadata_cache::read(std::string_view hash, std::function<void(shared_bytes)> done) {
  blobs_.read(std::string(hash), std::move(done));
}

void metadata_cache::watch(std::function<void(match_id)> on_change) {
  watchers_.push_back(std::move(on_change));
}

const match_metadata* metadata_cache::match(std::string_view name) const {
  const match_metadata* named = last_named(name);
  return named == nullptr || named->video().info().deleted() ? nullptr : named;
}

const match_metadata* metadata_cache::last_named(std::string_view name) const {
  const auto found = ids_.find(name);
  return found == ids_.end() ? nullptr : &matches_.at(found->second);
}

std::optional<match_id> metadata_cache::free_id() const {
  const match_id gap_id = first_gap();
  return highest_at_edges_ && gap_id > *highest_at_edges_ ? std::optional(gap_id) : std::nullopt;
}

match_id metadata_cache::first_gap() const {
  match_id free = 1;
  for (const auto& [id, copy] : matches_) {
    free += id == free && copy.exists() ? 1 : 0;
  }
  return free;
}

std::optional<std::set<std::string>> metadata_cache::needed_blobs() const {
  const auto is_whole = [](const auto& entry) {
    return entry.second.has_all_seals() && entry.second.has_all_batches();
  };
  if (!current() || !std::ranges::all_of(matches_, is_whole)) {
    return std::nullopt;
  }
  std::set<std::string> hashes;
  for (const auto& [id, copy] : matches_) {
    copy.list_blobs(hashes);
  }
  return hashes;
}

void metadata_cache::note_overload() {
  overloaded_here_.once(overload_lasts_ms, [] {});
}

void metadata_cache::commit(match_id id, transaction work, etcd::callback done) {
  work.reads_on_conflict = {{.first = key_of(record::video_head, id)},
                            {.first = key_of(record::event_head, id)}};
  if (writes_video(id, work)) {  // it is spared a round trip, for which every event would pay in etcd's log
    work.reads_on_conflict.push_back(next_records(id, gap::seals));
    work.reads_on_conflict.push_back(next_records(id, gap::batches));
  }
  writes_.run(id, std::move(work), std::move(done), cluster::origin_timings(view_.map()).etcd_write_ms);
}

void metadata_cache::write(transaction work, etcd::callback done) {
  const auto sent = std::make_shared<const transaction>(std::move(work));
  run(*sent, [this, sent, done = std::move(done)](outcome result) {
    commit_notice notice;
    notice.set_revision(result.at);
    notice.set_overloaded(overloaded_here_.pending());
    add_held_puts(notice, *sent, result);
    if (!notice.entries().empty()) {
      broadcast(notice);
    }
    on_commit_notice(view_.self(), notice);
    done(std::move(result));
  });
}

void metadata_cache::refresh(std::vector<key_range> also, etcd::callback done) {
  if (unread_heads_) {
    clock_.after(0,
                 [done = std::move(done)] { done({.error = "this origin is still reading the matches"}); });
    return;
  }
  const bool scans = expects_unknown_writes_;
  also.push_back(scans ? all_heads(polled_at_) : key_range{.first = key_of(record::video_head, 0)});
  run({.reads = also}, [this, also, scans, done = std::move(done)](outcome result) mutable {
    if (result.answered()) {
      expects_unknown_writes_ = !knows_every_write_to(result.at);
      if (expects_unknown_writes_ && !scans) {
        also.pop_back();
        refresh(std::move(also), std::move(done));
        return;
      }
      polled_at_ = std::max(polled_at_, result.at);
      known_writes_.erase(known_writes_.begin(), known_writes_.upper_bound(polled_at_));
    }
    settle();
    done(std::move(result));
  });
}

void metadata_cache::refresh_together(etcd::callback done) {
  awaiting_refresh_.push_back(std::move(done));
  send_refresh();
}

void metadata_cache::send_refresh() {
  const millis max_open = 2 + (cluster::origin_timings(view_.map()).etcd_read_ms / poll_period_ms);
  if (awaiting_refresh_.empty() || open_refreshes_ >= max_open) {
    return;
  }
  ++open_refreshes_;
  refresh({}, [this, waiters = std::exchange(awaiting_refresh_, {})](const outcome& result) {
    --open_refreshes_;
    const outcome verdict{.error = result.error, .held = result.held, .at = result.at};
    std::ranges::for_each(waiters, [&verdict](const etcd::callback& done) { done(verdict); });
    send_refresh();
  });
}

bool metadata_cache::knows_every_write_to(revision last) const {
  return std::distance(known_writes_.upper_bound(polled_at_),
                       known_writes_.upper_bound(std::max(last, polled_at_))) >= last - polled_at_;
}

void metadata_cache::note_write(revision at) {
  if (known_writes_.size() < max_known_writes) {
    known_writes_.insert(at);
  }
}

/// Absorbs what the transaction read. A read that is behind, or that ends a silence, may come from a member
/// that was paused, so it is made again through etcd's log.
void metadata_cache::run(const transaction& work, etcd::callback done) {
  store_.run(work, [this, again = work.writes() || work.logged ? std::nullopt : std::optional(work),
                    known = newest_, done = std::move(done)](outcome result) mutable {
    const bool behind = result.answered() && result.at < known;
    const bool ends_silence = result.answered() && clock_.now_ms() - answered_ms_ > 2 * poll_period_ms;
    if ((behind || ends_silence) && again) {
      again->logged = true;
      run(*again, std::move(done));
      return;
    }
    answered_ms_ = result.answered() ? clock_.now_ms() : answered_ms_;
    gone_back_ |= behind;
    if (gone_back_) {
      log::error("etcd has gone back in time",
                 {{"mend", "if it was restored on purpose, restart every node"}});
      result = {.error = "etcd has gone back in time"};
    }
    newest_ = std::max(newest_, result.at);
    done(absorb(std::move(result)));
  });
}

/// A record that has no checksum may be damaged at one member alone.
outcome metadata_cache::absorb(outcome result) {
  for (outcome& member : result.group) {
    member = absorb(std::move(member));
  }
  for (const auto& range : result.reads) {
    if (!std::ranges::all_of(range, [this](const key_value& entry) { return absorb(entry); })) {
      polled_ms_ = complete_poll_ms_ = std::nullopt;
      store_.change_member();
      return {.error = "etcd holds a record that this release cannot read"};
    }
  }
  return result;
}

void metadata_cache::load_page_of_heads(key_range rest) {
  rest.limit = heads_a_read;
  run({.reads = {rest}}, [this, rest, sent_ms = clock_.now_ms()](const outcome& result) mutable {
    if (!result.answered()) {
      on_polled(sent_ms, result);
      return;
    }
    const bool is_first = polled_at_ == 0;
    if (is_first) {
      polled_at_ = result.at;  // the next poll reads what has changed since
    }
    unread_heads_.reset();
    if (const std::vector<key_value>& page = result.reads.front(); std::ssize(page) == heads_a_read) {
      rest.first = page.back().key + '\0';
      unread_heads_ = rest;
    }
    is_first && !unread_heads_ ? on_polled(sent_ms, result) : poll();
  });
}

void metadata_cache::poll() {
  if (unread_heads_) {
    load_page_of_heads(*unread_heads_);
    return;
  }
  // Far from the leader a read outlasts the period, and the next does not wait for it.
  if (++open_polls_ * poll_period_ms <= cluster::origin_timings(view_.map()).etcd_read_ms) {
    next_poll_.once(poll_period_ms, [this] { poll(); });
  }
  refresh({}, [this, sent_ms = clock_.now_ms()](const outcome& result) {
    --open_polls_;
    on_polled(sent_ms, result);
  });
}

void metadata_cache::on_polled(millis sent_ms, const outcome& result) {
  static auto& current_gauge =
      util::gauge("touchline_origin_current", "1 while this origin has just read the feed from etcd");
  if (result.answered()) {
    polled_ms_ = std::max(polled_ms_.value_or(sent_ms), sent_ms);
    settle();
  }
  if (was_current_ && !current()) {
    log::warn("the origin is not current, and sends no heartbeats", {{"cause", result.error}});
  } else if (!was_current_ && current()) {
    log::info("the origin is current");
  }
  was_current_ = current();
  current_gauge.Set(was_current_ ? 1 : 0);
  // After a failure, the poll will take two reads.
  const millis period_ms = result.answered() ? poll_period_ms : poll_period_ms / 2;
  if (!next_poll_.pending()) {
    next_poll_.once(std::max<millis>(0, sent_ms + period_ms - clock_.now_ms()), [this] { poll(); });
  }
}

void metadata_cache::broadcast(const commit_notice& notice) {
  const std::string bytes = notice.SerializeAsString();
  for (const node_id other : view_.origins()) {
    if (other != view_.self()) {
      peers_.send(other, rpc::channel::origin, bytes);
    }
  }
}

void metadata_cache::on_commit_notice(node_id from, const commit_notice& notice) {
  newest_ = std::max(newest_, notice.revision());
  if (notice.overloaded()) {
    overloaded_elsewhere_.once(segment_period_ms, [] {});
  }
  const auto absorbs = [&](const auto& entry) {
    note_writer(from, entry.key());
    return !entry.key().starts_with(feed_folder) ||
           absorb(key_value{entry.key(), entry.value(), notice.revision()});
  };
  if (!notice.entries().empty() && std::ranges::all_of(notice.entries(), absorbs)) {
    note_write(notice.revision());
  }
  settle();
}

void metadata_cache::note_writer(node_id origin, const std::string& key) {
  if (const auto written = parse_key(key); written && written->kind == record::video_head) {
    store_.note_video_write(origin);
  } else if (written && written->kind == record::event_head) {
    writes_.note_batch(written->match);
  }
}

bool metadata_cache::absorb(const key_value& entry) {
  const auto key = parse_key(entry.key);
  if (!key || !matches_[key->match].absorb(*key, entry, clock_.now_ms())) {
    log::error("etcd holds a record that this release cannot read",
               {{"key", entry.key}, {"mend", "run the release that wrote it, or a later one"}});
    return false;
  }
  if (key->kind == record::video_head) {
    // Of the matches that have had a name, all but the newest are deleted.
    match_id& newest = ids_[matches_[key->match].video().info().name()];
    newest = std::max(newest, key->match);
  }
  unsettled_.insert(key->match);
  return true;
}

/// Shows what is complete, and asks for what is not.
void metadata_cache::settle() {
  bool all_seals = true;
  std::vector<match_id> changed;
  std::vector<match_id> lacking_seals;
  std::vector<match_id> lacking_batches;
  const std::set<match_id> touched = std::exchange(unsettled_, {});
  for (const match_id id : touched) {
    match_metadata& copy = matches_.at(id);
    if (copy.update_complete_head()) {
      changed.push_back(id);
    }
    const auto begins_to_fill = [&](gap lacking) {
      unsettled_.insert(id);
      return filling_.emplace(id, lacking).second;
    };
    all_seals = all_seals && copy.has_all_seals();
    if (!copy.has_all_seals() && begins_to_fill(gap::seals)) {
      lacking_seals.push_back(id);
    }
    if (!copy.has_all_batches() && begins_to_fill(gap::batches)) {
      lacking_batches.push_back(id);
    }
    if (copy.awaited_batch() != nullptr && begins_to_fill(gap::batch_blob)) {
      fill_blob(id);
    }
  }
  fill(lacking_seals, gap::seals);
  fill(lacking_batches, gap::batches);
  complete_poll_ms_ = all_seals ? polled_ms_ : complete_poll_ms_;
  for (const match_id id : changed) {
    std::ranges::for_each(watchers_, [id](const auto& on_change) { on_change(id); });
  }
  std::ranges::for_each(on_progress_, [&touched](const auto& handler) { handler(touched); });
}

/// A restart lacks the seals of every match, and a scan of the heads can outrun the notices of many. So those
/// that lack few records share a read.
void metadata_cache::fill(std::span<const match_id> ids, gap lacking) {
  for (; !ids.empty() && open_fills_ < max_open_fills; ++open_fills_) {
    transaction work;
    std::vector<match_id> group;
    for (std::uint64_t records = 0; !ids.empty() && group.size() < ranges_a_read && records < records_a_read;
         ids = ids.subspan(1)) {
      const match_metadata& match = matches_.at(group.emplace_back(ids.front()));
      records += lacking == gap::seals ? match.video().next() - match.seals_held_to()
                                       : match.stored_through() - match.recorded_through();
      work.reads.push_back(next_records(ids.front(), lacking));
    }
    run(work, [this, group, lacking](const outcome& result) {
      const bool gained = std::ranges::any_of(result.reads, [](const auto& range) { return !range.empty(); });
      clock_.after(gained ? 0 : poll_retry_ms, [this, group, lacking] {
        --open_fills_;
        std::ranges::for_each(group, [&](match_id id) { filling_.erase({id, lacking}); });
        settle();
      });
    });
  }
  std::ranges::for_each(ids, [&](match_id id) { filling_.erase({id, lacking}); });
}

void metadata_cache::fill_blob(match_id id) {
  const batch* awaited = matches_.at(id).awaited_batch();
  blobs_.read(awaited->list_hash, [this, id, first = awaited->first](const shared_bytes& bytes) {
    if (bytes) {
      matches_.at(id).load_batch(first, *bytes);
    }
    clock_.after(bytes ? 0 : poll_retry_ms, [this, id] {
      filling_.erase({id, gap::batch_blob});
      settle();
    });
  });
}

key_range metadata_cache::next_records(match_id id, gap lacking) {
  const match_metadata& copy = matches_[id];
  const std::uint64_t first = lacking == gap::seals ? copy.seals_held_to() : copy.recorded_through() + 1;
  key_range range =
      range_of(lacking == gap::seals ? record::seal : record::batch, id, first, first + indexes_a_read);
  range.limit = records_a_read;
  return range;
}

}  // namespace touchline::origin
