#include "sessions/model/session_control.h"

#include <algorithm>

#include "sessions/model/audience_codec.h"
#include "sessions/model/record.h"
#include "sessions/model/segment_ranges.h"
#include "sessions/sessions.pb.h"

namespace touchline::sessions {
namespace {

void merge_attempt(std::vector<last_attempt>& attempts, const last_attempt& given) {
  const auto held = std::ranges::lower_bound(attempts, given.sender, {}, &last_attempt::sender);
  if (held == attempts.end() || held->sender != given.sender) {
    attempts.insert(held, given);
    if (attempts.size() > max_senders) {
      attempts.erase(std::ranges::min_element(attempts, {}, &last_attempt::version));
    }
    return;
  }
  if (given.number > held->number) {
    held->number = given.number;
    held->request_id = given.request_id;
  } else if (given.number == held->number && given.request_id != held->request_id) {
    held->request_id = 0;
  }
  held->version = std::max(held->version, given.version);
}

using stored_runs = google::protobuf::RepeatedPtrField<wire::delivered_run>;

void encode_runs(const std::vector<run>& runs, stored_runs& out) {
  for (const run& each : runs) {
    wire::delivered_run& added = *out.Add();
    added.set_first(each.first);
    added.set_last(each.last);
    added.set_version(each.version);
    added.set_sponsor(each.sponsor);
  }
}

bool decode_runs(const stored_runs& runs, std::vector<run>& out) {
  for (const wire::delivered_run& each : runs) {
    if (each.first() > each.last() || (!out.empty() && each.first() <= out.back().last)) {
      return false;
    }
    out.push_back({each.first(), each.last(), each.version(), static_cast<std::uint16_t>(each.sponsor())});
  }
  return true;
}

}  // namespace

bool session_control::supersedes(const last_attempt& attempt) const {
  const auto held = std::ranges::find(attempts, attempt.sender, &last_attempt::sender);
  return held != attempts.end() &&
         (held->number > attempt.number ||
          (held->number == attempt.number && held->request_id != attempt.request_id));
}

session_control merged(session_control a, const session_control& b) {
  a.ended_from = std::min(a.ended_from, b.ended_from);
  a.reserved_version = std::max(a.reserved_version, b.reserved_version);
  for (const last_attempt& attempt : b.attempts) {
    merge_attempt(a.attempts, attempt);
  }
  const run_list delivered = united(a.delivered, b.delivered);
  a.delivered.assign(delivered.begin(), delivered.end());
  if (b.billed.bill > a.billed.bill) {
    a.billed = b.billed;
  }
  if (!b.announced.empty()) {
    add_ranges(a.announced, b.announced);
  }
  if (!b.reported.empty()) {
    add_ranges(a.reported, b.reported);
  }
  if (!b.redirected.empty()) {
    add_ranges(a.redirected, b.redirected);
  }
  a.viewer = merged(a.viewer, b.viewer);
  a.ads = std::max(a.ads, b.ads);
  // A promise that has been kept is dropped, so that the record is again one that 0.6.0 holds whole.
  const std::int64_t promised = std::max(a.promised_ballot, b.promised_ballot);
  a.promised_ballot = promised > a.ads.ballot ? promised : 0;
  a.ad_readers = merged_ad_readers(a.ad_readers, b.ad_readers);
  return a;
}

std::string encode(const session_control& control) {
  google::protobuf::Arena arena;
  wire::session_control& message = *google::protobuf::Arena::CreateMessage<wire::session_control>(&arena);
  if (control.ended()) {
    message.set_ended_from(control.ended_from);
  }
  message.set_reserved_version(control.reserved_version);
  for (const last_attempt& attempt : control.attempts) {
    wire::last_attempt& added = *message.add_attempts();
    added.set_sender(attempt.sender);
    added.set_number(attempt.number);
    added.set_request_id(attempt.request_id);
    added.set_version(attempt.version);
  }
  encode_runs(control.delivered, *message.mutable_delivered());
  if (control.billed.bill != 0) {
    wire::billed_runs& billed = *message.mutable_billed();
    billed.set_bill(control.billed.bill);
    encode_runs(control.billed.runs, *billed.mutable_runs());
    encode_runs(control.billed.delivered, *billed.mutable_delivered());
    encode_runs(control.billed.redirected, *billed.mutable_redirected());
  }
  if (!control.viewer.empty()) {
    *message.mutable_viewer() = to_wire(control.viewer);
  }
  if (control.ads != ad_decision{}) {
    message.mutable_ads()->set_ballot(control.ads.ballot);
    message.mutable_ads()->set_break_number(control.ads.break_number);
    message.mutable_ads()->set_decided_ms(control.ads.decided_ms);
    message.mutable_ads()->set_ads(control.ads.ads);
  }
  message.set_promised_ballot(control.promised_ballot);
  message.set_ad_readers(control.ad_readers);
  write_ranges(control.announced, *message.mutable_announced());
  write_ranges(control.reported, *message.mutable_reported());
  write_ranges(control.redirected, *message.mutable_redirected());
  return message.SerializeAsString();
}

bool decode(std::string_view bytes, session_control& out) {
  google::protobuf::Arena arena;
  wire::session_control& message = *google::protobuf::Arena::CreateMessage<wire::session_control>(&arena);
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return false;
  }
  out = {.ended_from = message.has_ended_from() ? message.ended_from() : never_ended,
         .reserved_version = message.reserved_version()};
  for (const wire::last_attempt& each : message.attempts()) {
    merge_attempt(out.attempts, {each.sender(), each.number(), each.request_id(), each.version()});
  }
  out.viewer = from_wire(message.viewer());
  if (const wire::ad_decision& ads = message.ads(); message.has_ads()) {
    out.ads = {ads.ballot(), ads.break_number(), ads.decided_ms(), ads.ads()};
  }
  out.promised_ballot = message.promised_ballot();
  out.ad_readers = message.ad_readers();
  out.announced = read_ranges(message.announced());
  out.reported = read_ranges(message.reported());
  out.redirected = read_ranges(message.redirected());
  out.billed.bill = message.billed().bill();
  return decode_runs(message.delivered(), out.delivered) &&
         decode_runs(message.billed().runs(), out.billed.runs) &&
         decode_runs(message.billed().delivered(), out.billed.delivered) &&
         decode_runs(message.billed().redirected(), out.billed.redirected);
}

}  // namespace touchline::sessions
