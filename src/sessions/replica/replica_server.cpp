#include "sessions/replica/replica_server.h"

#include <algorithm>
#include <utility>

#include "sessions/edge_metrics.h"
#include "sessions/model/emptied_mark.h"
#include "sessions/model/idle_time.h"
#include "sessions/model/record_codec.h"
#include "sessions/replica/diff_page.h"
#include "util/log.h"

namespace touchline::sessions {
namespace {

/// Longer than the flush window on any clock that runs within a tenth of the right rate.
constexpr millis recovery_wait_ms = flush_window_ms * 11 / 10;

std::string pack_ads(const partition& contents, std::string_view named) {
  std::string packed;
  for (record_reader reader(named); reader.next();) {
    if (const record* held = contents.find(reader.key())) {
      const session_control ads{.ads = held->control->ads,
                                .promised_ballot = held->control->promised_ballot,
                                .ad_readers = held->control->ad_readers};
      pack(packed, reader.key(), record{.control = control_ref(ads)});
    }
  }
  return packed;
}

void answer_query(const partition& contents, const wire::batch& batch, const std::function<millis()>& date,
                  wire::answer& answer) {
  if (batch.only_ads()) {
    answer.set_records(pack_ads(contents, batch.records()));
  } else if (batch.query() == wire::whole_records || batch.query() == wire::reservation) {
    answer.set_records(contents.pack_named(batch.records()));
  } else if (batch.query() == wire::stretch_counts || batch.query() == wire::delivery_counts) {
    contents.count_stretches(batch, answer);
    answer.set_as_of_ms(date());
  } else if (batch.query() == wire::break_records) {
    answer.set_records(contents.pack_breaks(batch));
  } else if (batch.query() == wire::all_runs) {
    contents.list_runs(batch, answer);
  } else if (batch.query() == wire::audience_page) {
    contents.list_audience(batch, answer);
  } else if (record_reader asked(batch.records()); batch.query() == wire::membership && asked.next()) {
    if (const std::optional<session_id> listed = contents.find_listed(asked.key())) {
      answer.set_listed_shard(listed->shard);
    }
  }
}

/// A round may carry only the draws of sessions that have left.
bool is_from_present_viewers(const wire::batch& batch) {
  const bool nobody_fetches = !batch.idle().empty() && std::ranges::none_of(batch.idle(), [](char each) {
    return unpack_idle(each).has_value();
  });
  return batch.query() == wire::reservation || (batch.query() == wire::record_updates && !nobody_fetches);
}

}  // namespace

replica_server::replica_server(const session_context& node, shard_table& shards, rpc_channel& channel,
                               quorum_client& quorum, store::disk& disk, storage_limits limits)
    : shards_(shards),
      partitions_(
          node.clock, disk, limits, [this] { start(); }, [this] { restart(); }),
      beacons_(disk, partitions_.wal()),
      context_{node.clock, node.view, channel, quorum, partitions_},
      receipts_closed_(node.receipts_closed),
      recover_after_ms_(node.clock.now_ms() + recovery_wait_ms),
      incarnation_(node.random) {
  shards_.watch([this](shard_id shard) { reconcile(shard); });
  node.view.watch([this] { erase_deleted_matches(); });
  erase_deleted_matches();
  for (const auto kind : {wire::request::kMerge, wire::request::kCompare, wire::request::kRollCall}) {
    channel.on_request(kind, std::bind_front(&replica_server::handle, this));
  }
  channel.on_request(wire::request::kBeacons, std::bind_front(&replica_server::take_beacons, this));
}

bool replica_server::recovered() const {
  return partitions_.loaded() && std::ranges::all_of(replicas_, [this](const auto& each) {
           return each.second.recovered() || !is_voter(each.second.entry(), context_.view.self());
         });
}

bool replica_server::losses_recorded() const {
  return std::ranges::all_of(replicas_, [this](const auto& each) {
    return is_recorded(context_.view.map(), each.first, partitions_.emptied_mark(each.first));
  });
}

std::uint64_t replica_server::highest_version(const session_claims& session) {
  const partition* contents = partitions_.open({session.session.shard, session.match});
  const record* held = contents ? contents->find(session_key::of(session.session)) : nullptr;
  return held ? held->highest_version() : 0;
}

void replica_server::compare_stamp(std::uint64_t witnessed) {
  const bool misled_others = partitions_.stamp().was_relied_on_without(witnessed);
  if (!partitions_.loaded() || !partitions_.stamp().compare(witnessed, context().clock.wall_ms())) {
    return;
  }
  log::error("the session store's disk has been rolled back, and is refilled from other replicas");
  bool counts_wrongly = false;  // since it had stopped waiting for an origin, or heard a stale one first
  for (const auto& [shard, each] : replicas_) {
    if (misled_others || !each.is_vouched_for()) {
      partitions_.set_emptied(shard);
      counts_wrongly |= each.counts();
    }
  }
  if (counts_wrongly) {
    restart();
    for (const auto& [shard, entry] : std::map(partitions_.entries())) {
      reconcile(shard);
    }
  }
}

void replica_server::tick() {
  double behind = 0;
  for (auto& [shard, each] : replicas_) {
    each.tick();
    behind += each.counts() ? 0 : 1;
  }
  beacons_.erase_matches([this](match_id match) {
    return receipts_closed_(match) || holds(context_.view.map().erased_matches(), match);
  });
  metrics().shards.Set(static_cast<double>(replicas_.size()));
  metrics().shards_recovering.Set(behind);
}

void replica_server::erase_deleted_matches() {
  for (const match_id match : context_.view.map().erased_matches()) {
    partitions_.erase_match(match);
  }
}

void replica_server::start() {
  beacons_.load();
  const auto stored = partitions_.entries();
  for (const auto& [shard, entry] : stored) {
    shards_.adopt(shard, entry);
    reconcile(shard);
  }
  for (shard_id shard = 0; shard < static_cast<shard_id>(context_.view.map().shards_size()); ++shard) {
    reconcile(shard);
  }
}

/// Damage to the disk is treated as a restart.
void replica_server::restart() {
  for (const auto& [shard, each] : replicas_) {
    on_loss_(shard);
  }
  replicas_.clear();
  ++incarnation_;
  recover_after_ms_ = context_.clock.now_ms() + recovery_wait_ms;
}

void replica_server::reconcile(shard_id shard) {
  const cluster::shard_entry* entry = shards_.find(shard);
  if (!partitions_.loaded() || !entry) {
    return;
  }
  const bool member = is_member(*entry, context_.view.self());
  const auto stored = partitions_.entries().find(shard);
  const bool was_stored = stored != partitions_.entries().end();
  if (!member && !was_stored) {
    return;
  }
  if (!was_stored && !is_known_founding(*entry, context_.view)) {
    partitions_.set_emptied(shard);
  }
  if (!was_stored || stored->second.term() < entry->term()) {
    // Only a handover lets data go. An entry that never named this machine may be from another's disk.
    const bool handed_over = !member && is_member(stored->second, context_.view.self());
    partitions_.save_entry(shard, *entry);
    if (handed_over) {
      on_loss_(shard);
      replicas_.erase(shard);
      partitions_.discard(shard);
    }
  }
  if (!member) {
    return;
  }
  shard_replica& mine =
      replicas_.try_emplace(shard, context_, shard, *entry, recover_after_ms_).first->second;
  if (mine.entry().term() < entry->term()) {
    mine.follow(*entry);
  }
}

void replica_server::handle(node_id from, const wire::request& request) {
  const cluster::shard_entry* entry = shards_.find(request.shard());
  if (entry && entry->term() > request.entry().term()) {
    wire::reply refusal = reply_to(request);
    *refusal.mutable_newer_entry() = *entry;
    context_.channel.send(from, std::move(refusal));
    return;
  }
  if (!replicas_.contains(request.shard())) {
    reconcile(request.shard());  // the entry may have come before the disk was read
  }
  const auto found = replicas_.find(request.shard());
  if (found != replicas_.end() && request.has_merge()) {
    merge(from, request, found->second.counts());
  } else if (found != replicas_.end() && request.has_compare()) {
    compare(from, request, found->second.counts());
  } else if (request.has_roll_call()) {
    context_.channel.send(from, vote_on(request));
  }
}

wire::reply replica_server::vote_on(const wire::request& request) const {
  wire::reply reply = reply_to(request);
  reply.set_incarnation(incarnation_);
  return reply;
}

void replica_server::merge(node_id from, const wire::request& request, bool counts) {
  const wire::batch& batch = request.merge();
  const partition_id name{request.shard(), batch.match()};
  if (partitions_.open(name) == nullptr) {
    // As if the network had delayed it. Otherwise it would wait for the sender to ask again.
    partitions_.when_open(name, [this, from, request] { handle(from, request); });
    return;
  }
  if (batch.query() == wire::reservation && !admit_reservation(from, request, counts)) {
    return;
  }
  const bool wants_updates =
      batch.query() == wire::record_updates || batch.query() == wire::presence || batch.from_viewers();
  wire::answer answer;
  answer.set_emptied_mark(partitions_.emptied_mark(request.shard()));
  presence_.observe(request.shard(), batch, answer);
  copies_.observe(request.shard(), batch, answer);
  if (batch.from_viewers() && !counts) {
    return;  // it may have missed an end, and repair brings whatever the others take
  }
  if (batch.query() == wire::beacon_claim) {
    answer.set_records(partitions_.open(name)->pack_breaks(batch));
  }
  if (!partitions_.merge(name, batch.records(),
                         {.answer = wants_updates ? &answer : nullptr,
                          .from_viewers = batch.from_viewers(),
                          .receipts_closed = batch.from_viewers() && receipts_closed_(batch.match())})) {
    return;
  }
  if (is_from_present_viewers(batch)) {
    partitions_.keep_open(name);
  }
  if (!counts) {
    return;
  }
  if (batch.bill() != 0 && !partitions_.open(name)->holds_whole_bill(batch.bill())) {
    return;
  }
  wire::reply flushed = vote_on(request);
  flushed.set_stored(true);
  answer_query(*partitions_.open(name), batch, [&] { return date_of_(request.shard()); }, answer);
  if (has_refusal(answer) || batch.query() == wire::reservation || batch.query() == wire::whole_records) {
    *flushed.mutable_answered() = answer;  // it changes what the flush means, and the first reply may be lost
  }
  if (batch.query() != wire::no_query) {
    wire::reply reply = reply_to(request);
    *reply.mutable_answered() = std::move(answer);
    if (batch.query() == wire::all_runs || batch.query() == wire::audience_page) {
      context_.channel.send_bulk(from, std::move(reply));
    } else if (batch.query() == wire::presence) {
      send_presence_(from, batch, std::move(reply));
    } else if (batch.flush() != wire::no_flush) {
      context_.channel.send_soon(from,
                                 std::move(reply));  // in one packet with the flush, unless that is slow
    } else {
      context_.channel.send(from, std::move(reply));
    }
  }
  if (batch.flush() != wire::no_flush) {
    partitions_.wal().when_flushed(
        batch.flush() == wire::flush_now,
        [this, from, flushed = std::move(flushed)] { context_.channel.send(from, flushed); });
  }
}

bool replica_server::admit_reservation(node_id from, const wire::request& request, bool counts) {
  const partition* contents = partitions_.open({request.shard(), request.merge().match()});
  const auto conflict =
      contents ? contents->conflict_with(request.merge().records(), partitions_.emptied_mark(request.shard()))
               : std::nullopt;
  if (conflict && counts) {
    wire::reply reply = reply_to(request);
    *reply.mutable_conflicted() = *conflict;
    context_.channel.send(from, std::move(reply));
  }
  return contents != nullptr && !conflict;
}

void replica_server::take_beacons(node_id from, const wire::request& request) {
  if (!request.beacons().contents().empty()) {
    beacons_.put(request.beacons());
    return;
  }
  beacons_.get(request.beacons(), [this, from, reply = reply_to(request)](std::string found) mutable {
    reply.set_beacons(std::move(found));
    context_.channel.send_bulk(from, std::move(reply));
  });
}

void replica_server::compare(node_id from, const wire::request& request, bool counts) {
  if (request.compare().reporting()) {
    on_reporter_(request.shard(), request.callers().empty() ? from : request.callers(0));
  }
  if (!counts && (!request.compare().even_if_recovering() || partitions_.in_doubt())) {
    return;
  }
  wire::reply reply = vote_on(request);
  wire::page& page = *reply.mutable_compared() = differences(partitions_, request.shard(), request.compare());
  page.set_counts(counts);
  page.set_emptied(!counts && partitions_.emptied(request.shard()) &&
                   !replicas_.at(request.shard()).is_learner());
  if (!counts && !page.emptied() && from != context_.view.self()) {
    partitions_.stamp().note_relied_on();
  }
  page.set_flushed(partitions_.wal().flushed());
  context_.channel.send_bulk(from, std::move(reply));
}

}  // namespace touchline::sessions
