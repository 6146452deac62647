#include "edge/mirror/mirror_source.h"

#include "edge/mirror/mirror.h"
#include "model/seal_blobs.h"

namespace touchline::edge {
namespace {

/// The keys and the clock can change with no packet, and have no watchers.
constexpr millis mirror_tick_ms = 100;

}  // namespace

mirror_source::mirror_source(util::scheduler& clock, util::mailbox& inbox, feed::edge_feed& feed,
                             cluster::map_view& view, const cluster::cluster_clock& time,
                             const cluster::keys& secrets, std::function<bool()> missed_a_rotation)
    : clock_(clock),
      feed_(feed),
      view_(view),
      time_(time),
      secrets_(secrets),
      missed_a_rotation_(std::move(missed_a_rotation)),
      self_(clock, inbox, *this),
      ticker_(clock) {
  feed.watch([this](const feed::match& match) { news_.insert(match.info.id()); });
  feed.watch_input([this] { publish(); });
  view.watch([this] { publish(); });
  ticker_.every(mirror_tick_ms, [this] { publish(); });
}

mirror_update mirror_source::subscribe(util::address<mirror> to) {
  publish();
  mirrors_.push_back(std::move(to));
  std::set<match_id> all;
  for (const auto& [id, told] : told_.matches) {
    all.insert(id);
  }
  told_so_far nothing;
  return changes_since(nothing, all);
}

void mirror_source::publish() {
  TOUCHLINE_ASSERT(clock_.runs_here());
  const auto before = std::pair(told_.vouched, told_.time);
  mirror_update update = changes_since(told_, feed_.take_touched());
  news_.clear();
  if (update.secrets || update.map || !update.revocation_pages.empty() || !update.matches.empty() ||
      before != std::pair(told_.vouched, told_.time)) {
    const auto shared = std::make_shared<const mirror_update>(std::move(update));
    for (const util::address<mirror>& each : mirrors_) {
      each.post([shared](mirror& own) { own.apply(*shared); });
    }
  }
}

mirror_update mirror_source::changes_since(told_so_far& told, const std::set<match_id>& matches) const {
  mirror_update update;
  if (told.secrets != secrets_) {
    update.secrets = told.secrets = secrets_;
  }
  if (told.pages.size() != view_.pages().held().size()) {  // none is ever dropped
    for (const auto& [id, bytes] : view_.pages().held()) {
      if (told.pages.insert(id).second) {
        update.revocation_pages.push_back(bytes);
      }
    }
  }
  if (std::exchange(told.epoch, view_.map().epoch()) != view_.map().epoch()) {
    update.map = view_.map();
  }
  for (const match_id id : matches) {
    add_match(told.matches[id], *feed_.find(id), update);
  }
  update.time = told.time = time_.known();
  update.vouched =
      told.vouched = {feed_.times(), view_.newest_epoch(), view_.unconfirmed(), missed_a_rotation_()};
  return update;
}

void mirror_source::add_match(told_match& told, const feed::match& now, mirror_update& update) const {
  match_update& change = update.matches.emplace_back(match_update{.id = now.info.id(),
                                                                  .seals_kept = now.seals.size(),
                                                                  .open = now.open,
                                                                  .newest_init = now.newest_init,
                                                                  .is_news = news_.contains(now.info.id())});
  // No one revision covers every field that can change.
  std::string info = now.info.SerializeAsString() + (now.ending ? now.ending->SerializeAsString() : "");
  if (told.info != info) {
    told.info = std::move(info);
    change.info = now.info;
    change.ending = now.ending;
  }
  const std::size_t added =
      std::min<std::size_t>(now.next() - std::min(told.next, now.next()), now.seals.size());
  change.new_seals.assign(now.seals.end() - static_cast<std::ptrdiff_t>(added), now.seals.end());
  told.next = now.next();
  for (const auto& each : change.new_seals) {
    add_blobs(each->sealed, update);
  }
  if (std::exchange(told.open, now.open) != now.open) {
    add_blobs(now.open->sealed, update);
  }
  const std::set<feed::page_number> had = std::exchange(told.recalled, {});
  for (const auto& [number, page] : now.recalled) {
    told.recalled.insert(number);
    change.recalled.emplace(number, had.contains(number) ? feed::held_page() : page);
  }
}

void mirror_source::add_blobs(const model::seal& sealed, mirror_update& update) const {
  std::set<std::string> hashes = model::blobs_named(sealed);
  for (const model::part& each : sealed.parts()) {
    hashes.insert(each.hash());
  }
  for (const std::string& hash : hashes) {
    update.blobs.emplace_back(hash, feed_.held(hash));
  }
}

}  // namespace touchline::edge
