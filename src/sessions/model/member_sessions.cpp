#include "sessions/model/member_sessions.h"

#include <algorithm>
#include <tuple>

namespace touchline::sessions {
namespace {

using wire_list = google::protobuf::RepeatedPtrField<wire::member_session>;

void write(const std::vector<member_session>& sessions, wire_list& out) {
  for (const member_session& each : sessions) {
    wire::member_session& added = *out.Add();
    added.set_joined_segment(each.joined_segment);
    added.set_joined_ms(each.joined_ms);
    added.set_shard(each.session.shard);
    added.set_random_high(each.session.random_high);
    added.set_random_low(each.session.random_low);
  }
}

std::vector<member_session> read(const wire_list& listed) {
  std::vector<member_session> sessions;
  for (const wire::member_session& each : listed) {
    sessions.push_back(
        {each.joined_segment(), each.joined_ms(), {each.shard(), each.random_high(), each.random_low()}});
  }
  return sessions;
}

}  // namespace

void member_sessions::merge(const member_sessions& update) {
  std::tie(erased_ms, first_unclaimed) =
      std::max(std::tuple(erased_ms, first_unclaimed), std::tuple(update.erased_ms, update.first_unclaimed));
  for (const member_session& each : update.open) {
    if (const auto place = std::ranges::lower_bound(open, each); place == open.end() || *place != each) {
      open.insert(place, each);
    }
  }
  for (const member_session& each : update.removed) {
    std::erase(open, each);
  }
  std::erase_if(open, [this](const member_session& each) { return erases(each); });
}

wire::member_sessions to_wire(const member_sessions& sessions) {
  wire::member_sessions message;
  write(sessions.open, *message.mutable_open());
  message.set_first_unclaimed(sessions.first_unclaimed);
  write(sessions.removed, *message.mutable_removed());
  message.set_erased_ms(sessions.erased_ms);
  return message;
}

member_sessions from_wire(const wire::member_sessions& message) {
  return {read(message.open()), message.first_unclaimed(), read(message.removed()), message.erased_ms()};
}

}  // namespace touchline::sessions
