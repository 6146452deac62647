#include "feed/relay/gossip_messages.h"

namespace touchline::feed {
namespace {

/// Longer than any detour, and short enough that a sender whose serials have gone back is soon heard again.
constexpr millis duplicate_window_ms = 2000;
/// Placement's broadcasts come every 400 ms, and are trusted for 1,500.
constexpr millis sender_timeout_ms = 700;

}  // namespace

void gossip_outbox::put(wire::note note) {
  const note_key key{note.from(), note.topic()};
  waiting_[key] = std::move(note);
}

note_list gossip_outbox::take() {
  note_list notes;
  for (auto& [key, note] : waiting_) {
    notes.Add(std::move(note));
  }
  waiting_.clear();
  return notes;
}

wire::note gossip_writer::write(cluster::topic about, std::string bytes) {
  wire::note note;
  note.set_from(self_);
  note.set_topic(static_cast<std::uint32_t>(about));
  note.set_serial(++serial_);
  note.set_body(std::move(bytes));
  return note;
}

void gossip_inbox::on(cluster::topic about, cluster::gossip_handler handler) {
  handlers_[static_cast<std::uint32_t>(about)] = std::move(handler);
}

bool gossip_inbox::deliver(const wire::note& note) {
  const millis now_ms = clock_.now_ms();
  const auto [entry, first] = latest_.try_emplace(note_key{note.from(), note.topic()});
  seen& last = entry->second;
  if (!first && note.serial() <= last.serial && now_ms - last.at_ms < duplicate_window_ms) {
    return false;
  }
  last = {.serial = note.serial(), .at_ms = now_ms};
  if (const auto handler = handlers_.find(note.topic()); handler != handlers_.end()) {
    handler->second(note.from(), note.body());
  }
  return true;
}

bool broadcast_filter::passes(const wire::note& broadcast) {
  if (!cluster::one_origin_suffices(static_cast<cluster::topic>(broadcast.topic()))) {
    return true;
  }
  const sender now{.origin = broadcast.from(), .at_ms = clock_.now_ms()};
  sender& last = senders_.try_emplace(broadcast.topic(), now).first->second;
  if (last.origin != now.origin && now.at_ms - last.at_ms < sender_timeout_ms) {
    return false;
  }
  last = now;
  return true;
}

}  // namespace touchline::feed
