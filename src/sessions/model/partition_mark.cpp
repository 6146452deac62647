#include "sessions/model/partition_mark.h"

#include <algorithm>

#include "sessions/sessions.pb.h"
#include "util/assert.h"

namespace touchline::sessions {
namespace {

/// The low half of a mark's key. These are stored, so none may change.
enum mark_kind : std::uint8_t { bill_kind, emptied_kind, horizon_kind, delivery_kind };

session_key key_for(const bill_mark& /*mark*/) {
  return {bill_kind};
}
session_key key_for(const emptied_mark& /*mark*/) {
  return {emptied_kind};
}
session_key key_for(const receipt_horizon& /*mark*/) {
  return {horizon_kind};
}
session_key key_for(const delivery_mark& mark) {
  return {delivery_kind, mark.writer};
}

void store(const bill_mark& mark, wire::partition_mark& out) {
  if (mark.closed) {
    out.set_closed(0);
  }
  if (mark.bill != 0) {
    out.mutable_bill()->set_number(mark.bill);
    out.mutable_bill()->set_impressions(mark.impressions);
  }
}
void store(const emptied_mark& mark, wire::partition_mark& out) {
  out.set_level(mark.epoch);
}
void store(const receipt_horizon& mark, wire::partition_mark& out) {
  if (mark.revoked) {
    out.set_closed(0);
  }
  out.set_level(mark.segment);
}
void store(const delivery_mark& mark, wire::partition_mark& out) {
  out.set_level((2 * mark.serial) + (mark.unstored ? 1 : 0));
  out.set_viewers(mark.viewers);
}

}  // namespace

session_key key_of(const partition_mark& mark) {
  return std::visit([](const auto& each) { return key_for(each); }, mark);
}

partition_mark merged(const partition_mark& a, const partition_mark& b) {
  TOUCHLINE_ASSERT(key_of(a) == key_of(b));
  return std::visit(
      [&b]<class Mark>(const Mark& each) -> partition_mark { return each.with(std::get<Mark>(b)); }, a);
}

std::string encode(const partition_mark& mark) {
  wire::partition_mark message;
  std::visit([&message](const auto& each) { store(each, message); }, mark);
  return message.SerializeAsString();
}

std::optional<partition_mark> decode_mark(const session_key& key, std::string_view bytes) {
  wire::partition_mark message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return std::nullopt;
  }
  const std::uint64_t level = message.level();
  if (key == key_for(bill_mark{})) {
    return bill_mark{message.has_closed(), message.bill().number(), message.bill().impressions()};
  }
  if (key == key_for(receipt_horizon{})) {
    return receipt_horizon{static_cast<segment_number>(level), message.has_closed()};
  }
  if (key == key_for(emptied_mark{}) && level != 0) {
    return emptied_mark{level};
  }
  if (key.low == delivery_kind && level != 0) {
    return delivery_mark{key.high, level / 2, level % 2 == 1, message.viewers()};
  }
  return std::nullopt;
}

}  // namespace touchline::sessions
