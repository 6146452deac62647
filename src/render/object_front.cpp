#include "render/object_front.h"

#include <algorithm>
#include <ranges>

#include "model/tunables.h"
#include "render/render_cache.h"
#include "util/log.h"

namespace touchline::render {
namespace {

/// However many others wait, a composite has this long to be made. Bands have longer, since plain video takes
/// as long to send.
millis chance_to_render_ms(bool has_bands, const delivery_sink& viewers) {
  if (has_bands) {
    return on_time_ms;
  }
  return viewers.plain_only() ? 0 : tune::min_render_ms();
}

}  // namespace

object_front::object_front(const front_context& context, delivery_sink& viewers)
    : clock_(context.clock),
      feed_(context.feed),
      cache_(context.cache),
      id_(context.loop),
      viewers_(viewers),
      self_(context.clock, context.inbox, *this) {
  cache_.post([id = id_, at = self_.address()](render_cache& cache) { cache.add_front(id, at); });
}

bool object_front::get(const object_key& key, waiter who, bool over_quota, millis requested_ms) {
  held_source& from = open_source(key.source);
  if (join(key, from, {who})) {
    return true;
  }
  const auto [found, is_new] = from.objects.try_emplace(key.variant);
  entry& wanted = found->second;
  if (!wanted.body.empty()) {
    viewers_.deliver(key, {{who}, key.variant, wanted.body});
    return false;
  }
  if (wanted.waiters.empty()) {
    wanted.requested_ms = requested_ms;
    wanted.waited_from_ms = clock_.running_ms();
    if (from.arrived) {
      wanted.due = deadline_of(*feed_.find(key.source.match), key.source.sequence, clock_.now_ms(),
                               clock_.now_ms() - requested_ms);
      wanted.given_up = wanted.given_up && wanted.due.kind == urgency::live;
    }
  }
  if (wanted.given_up || (wanted.due.kind == urgency::old && viewers_.overloaded())) {
    deliver_plain(key, from, {who});
    return false;
  }
  add_waiter(key, from, wanted, who, over_quota);
  return is_new;
}

void object_front::add_waiter(const object_key& key, held_source& from, entry& wanted, waiter who,
                              bool over_quota) {
  // While the encoder is late, the same viewers ask again and again.
  if (wanted.waiters.size() == wanted.waiters.capacity()) {
    const auto gone =
        std::ranges::remove_if(wanted.waiters, [this](waiter each) { return !viewers_.waiting(each); });
    wanted.waiters.erase(gone.begin(), gone.end());
    wanted.viewers = std::min<std::uint32_t>(wanted.viewers, wanted.waiters.size());
    wanted.waiters.reserve(wanted.waiters.size() * 2);
  }
  wanted.waiters.push_back(who);
  wanted.viewers += over_quota ? 0 : 1;
  // The count only ranks the work, so the cache hears of it when it has doubled. Once the source has arrived
  // its jobs are queued, and a count matters only if it is the first.
  const bool is_news = !wanted.told || (wanted.viewers >= std::max(2 * *wanted.told, 1U) &&
                                        (!from.arrived || *wanted.told == 0));
  if (is_news && !std::exchange(wanted.to_tell, true)) {
    to_tell_[key.source].push_back(key.variant);
    tell_soon();
  }
  from.open = true;
  if (from.prepared) {
    review_soon();
  }
}

bool object_front::get_plain(const object_key& key, waiter who) {
  held_source& from = open_source(key.source);
  deliver_plain(key, from, {who});
  return from.prepared != nullptr;
}

void object_front::read_plain(const source_key& key, std::function<void(const buffer_chain&)> done) {
  held_source& from = open_source(key);
  if (from.prepared) {
    done(plain_of(from));
  } else {
    from.plain_readers.push_back(std::move(done));
  }
}

bool object_front::has_no_slate(const source_key& key) const {
  const auto found = sources_.find(key);
  return found != sources_.end() && found->second.has_no_slate;
}

void object_front::give_up(const object_key& key) {
  const auto from = sources_.find(key.source);
  if (from == sources_.end()) {
    return;
  }
  const auto found = from->second.objects.find(key.variant);
  if (found == from->second.objects.end() || found->second.waiters.empty()) {
    return;
  }
  settle(key, from->second, found->second);
  if (!std::exchange(found->second.to_tell, true)) {
    to_tell_[key.source].push_back(key.variant);
    tell_soon();
  }
}

void object_front::match_changed(const feed::match& match) {
  const match_id id = match.info.id();
  for (auto next = sources_.lower_bound({id}); next != sources_.end() && next->first.match == id; ++next) {
    auto& [key, from] = *next;
    if (!from.arrived && match.has_come(key.sequence, key.part)) {
      source_arrived(key, from, match);
    } else if (from.arrived && from.open) {
      const millis at_ms = deadline_of(match, key.sequence, clock_.now_ms()).at_ms;
      for (auto& [variant, wanted] : from.objects) {
        wanted.due.at_ms = std::min(wanted.due.at_ms, at_ms);
      }
    }
  }
  if (told_overloaded_ != viewers_.overloaded()) {
    tell_soon();
  }
  apply_waiting_news();
  review();
}

object_front::held_source& object_front::open_source(const source_key& key) {
  held_source& from = sources_[key];
  if (!from.arrived) {
    if (const feed::match& match = *feed_.find(key.match); match.has_come(key.sequence, key.part)) {
      source_arrived(key, from, match);
    }
  }
  if (!std::exchange(from.asked, true)) {
    to_tell_.try_emplace(key);
    tell_soon();
  }
  return from;
}

void object_front::source_arrived(const source_key& key, held_source& from, const feed::match& match) {
  from.arrived = true;
  const deadline due = deadline_of(match, key.sequence, clock_.now_ms());
  for (auto& [variant, wanted] : from.objects) {
    wanted.due = due;
    wanted.waited_from_ms = clock_.running_ms();
    wanted.in_burst = !wanted.waiters.empty();
    burst_objects_ += wanted.in_burst ? 1 : 0;
  }
}

void object_front::tell_soon() {
  if (!tell_timer_.pending()) {
    tell_timer_.once(0, [this] { tell_cache(); });
  }
}

void object_front::tell_cache() {
  told_overloaded_ = viewers_.overloaded();
  front_wants wants{.from = id_, .overloaded = told_overloaded_};
  for (const auto& [key, variants] : std::exchange(to_tell_, {})) {
    const auto from = sources_.find(key);
    if (from == sources_.end()) {
      continue;
    }
    front_wants::source& named = wants.sources[key];
    named.lacking = !from->second.prepared;
    for (const combination variant : variants) {
      const auto found = from->second.objects.find(variant);
      if (found == from->second.objects.end() || !std::exchange(found->second.to_tell, false) ||
          !found->second.body.empty()) {
        continue;
      }
      entry& wanted = found->second;
      wanted.told = wanted.waiters.empty() ? std::nullopt : std::optional(wanted.viewers);
      named.objects.push_back({variant, wanted.viewers, wanted.requested_ms, wanted.waiters.empty()});
    }
  }
  cache_.post([wants = std::move(wants)](render_cache& cache) { cache.apply(wants); });
}

void object_front::apply(front_news news) {
  TOUCHLINE_ASSERT(clock_.runs_here());
  news_.push_back(std::move(news));
  apply_waiting_news();
}

bool object_front::has_seals_of(const front_news& news) const {
  return std::ranges::all_of(news.sources, [this](const front_news::source& each) {
    return feed_.find(each.key.match)->has_come(each.key.sequence, each.key.part);
  });
}

void object_front::apply_waiting_news() {
  while (!news_.empty() && has_seals_of(news_.front())) {
    front_news news = std::move(news_.front());
    news_.pop_front();
    slowdown_ = news.slowdown;
    for (const source_key& key : news.evicted) {
      on_evicted(key);
    }
    for (const front_news::source& each : news.sources) {
      on_source(each);
    }
    for (front_news::object& each : news.objects) {
      on_object(std::move(each));
    }
  }
}

/// If anyone still waits, the cache has kept their objects or is about to hear of them, and will say this
/// again.
void object_front::on_evicted(const source_key& key) {
  const auto found = sources_.find(key);
  if (found == sources_.end()) {
    return;
  }
  held_source& from = found->second;
  const auto is_awaited = [this](const waiter_list& waiters) {
    return std::ranges::any_of(waiters, [this](waiter each) { return viewers_.waiting(each); });
  };
  erase_if(from.objects, [&](auto& each) {
    const bool unwanted = !is_awaited(each.second.waiters);
    if (unwanted) {
      take_waiters(each.second);
    }
    return unwanted;
  });
  from.own_references.clear();
  if (from.objects.empty() && from.plain_readers.empty() &&
      std::ranges::none_of(from.plain_waiters | std::views::values, is_awaited)) {
    sources_.erase(found);
  } else {
    to_tell_.try_emplace(key);
    tell_soon();
  }
}

void object_front::on_source(const front_news::source& news) {
  const source_key& key = news.key;
  const auto found = sources_.find(key);
  if (found == sources_.end() || (news.prepared && found->second.prepared)) {
    return;
  }
  held_source& from = found->second;
  if (!from.arrived) {
    source_arrived(key, from, *feed_.find(key.match));
  }
  from.prepared = util::own_reference(news.prepared);
  from.asked = from.prepared != nullptr;  // so the next request tries again
  from.spliced = news.spliced;
  from.has_no_slate = news.has_no_slate;
  from.plain.clear();
  for (auto& [variant, waiters] : std::exchange(from.plain_waiters, {})) {
    viewers_.deliver({key, variant}, {std::move(waiters), std::nullopt, plain_of(from)});
  }
  for (auto& [variant, wanted] : from.objects) {
    if (!from.prepared && !wanted.waiters.empty()) {
      viewers_.deliver({key, variant}, {take_waiters(wanted)});
    } else if (!wanted.waiters.empty() && join({key, variant}, from, wanted.waiters)) {
      take_waiters(wanted);
    }
  }
  if (!from.prepared) {
    from.objects.clear();
  }
  for (const auto& done : std::exchange(from.plain_readers, {})) {
    done(plain_of(from));
  }
  review_soon();
}

void object_front::on_object(front_news::object news) {
  const auto source_found = sources_.find(news.key.source);
  if (source_found == sources_.end()) {
    return;
  }
  held_source& from = source_found->second;
  const auto found = from.objects.find(news.key.variant);
  if (found == from.objects.end() || !found->second.body.empty()) {
    return;
  }
  entry& wanted = found->second;
  if (news.body.empty() || !from.prepared) {
    if (!wanted.waiters.empty()) {
      settle(news.key, from, wanted);
    }
    return;
  }
  buffer_chain body = own(from, std::move(news.body), from.prepared->tail());
  waiter_list waiters = take_waiters(wanted);
  if (from.spliced) {  // it can be joined again
    from.objects.erase(found);
  } else {
    wanted.body = body;
  }
  if (!waiters.empty()) {
    viewers_.deliver(news.key, {std::move(waiters), news.key.variant, std::move(body)});
  }
}

bool object_front::join(const object_key& key, held_source& from, const waiter_list& waiters) {
  if (!from.prepared || !from.prepared->only_joins(key.variant)) {
    return false;
  }
  buffer_chain body;
  try {
    body = own(from, from.prepared->render(key.variant), from.prepared->tail());
  } catch (const std::exception& failure) {
    log::error("a composite failed, so its viewers get plain", {{"cause", failure.what()}});
    deliver_plain(key, from, waiters);
    return true;
  }
  viewers_.deliver(key, {waiters, key.variant, std::move(body)});
  return true;
}

/// Its waiters get what this loop can make by itself.
void object_front::settle(const object_key& key, held_source& from, entry& wanted) {
  // It stands for the live edge. A viewer who is behind, or one who was over quota, may have better luck.
  const bool stands = wanted.due.kind == urgency::live && wanted.viewers > 0;
  if (waiter_list waiters = take_waiters(wanted); !join(key, from, waiters)) {
    wanted.given_up = stands;
    deliver_plain(key, from, std::move(waiters));
  }
}

waiter_list object_front::take_waiters(entry& wanted) {
  burst_objects_ -= std::exchange(wanted.in_burst, false) ? 1 : 0;
  wanted.viewers = 0;
  wanted.told.reset();
  waiter_list taken = std::move(wanted.waiters);
  wanted.waiters.clear();
  return taken;
}

void object_front::deliver_plain(const object_key& key, held_source& from, waiter_list waiters) {
  if (from.prepared) {
    viewers_.deliver(key, {std::move(waiters), std::nullopt, plain_of(from)});
  } else {
    waiter_list& waiting = from.plain_waiters[key.variant];
    waiting.insert(waiting.end(), waiters.begin(), waiters.end());
  }
}

const buffer_chain& object_front::plain_of(held_source& from) {
  try {
    if (from.plain.empty() && from.prepared) {
      from.plain = own(from, from.prepared->plain(), nullptr);
    }
  } catch (const std::exception& failure) {
    log::error("a plain segment could not be made", {{"cause", failure.what()}});
  }
  return from.plain;
}

buffer_chain object_front::own(held_source& from, buffer_chain body, shared_bytes tail) {
  if (tail) {
    body.push_back(std::move(tail));
  }
  for (shared_bytes& buffer : body) {
    if (buffer.use_count() > 1) {
      shared_bytes& reference = from.own_references[buffer.get()];
      reference = reference ? std::move(reference) : util::own_reference(buffer);
      buffer = reference;
    }
  }
  return body;
}

void object_front::review_soon() {
  if (!review_timer_.pending()) {
    review_timer_.once(tune::review_every_ms(), [this] { review(); });
  }
}

/// Looks at every object that somebody waits for, for as long as there are any. Until its source is prepared
/// there is no plain segment either.
void object_front::review() {
  const millis now_ms = clock_.now_ms();
  const millis plain_by_ms = now_ms + viewers_.plain_lead_ms(in_burst() ? slowdown_ : 1);
  std::vector<object_key> overdue;
  bool open = false;
  for (auto& [key, from] : sources_) {
    if (!from.prepared || !std::exchange(from.open, false)) {
      continue;
    }
    const millis patient_from_ms = clock_.running_ms() - chance_to_render_ms(from.spliced, viewers_);
    for (const auto& [variant, wanted] : from.objects) {
      const millis by_ms = wanted.waited_from_ms > patient_from_ms ? now_ms : plain_by_ms;
      from.open |= !wanted.waiters.empty();
      if (!wanted.waiters.empty() && by_ms >= wanted.due.at_ms) {
        overdue.push_back({key, variant});
      }
    }
    open |= from.open;
  }
  for (const object_key& key : overdue) {
    give_up(key);
  }
  review_timer_.stop();
  if (open) {
    review_soon();
  }
}

}  // namespace touchline::render
