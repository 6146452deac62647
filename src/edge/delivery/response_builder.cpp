#include "edge/delivery/response_builder.h"

#include <fmt/format.h>

#include "edge/balancing.h"
#include "overlay/compositor.h"
#include "overlay/input/catalogue.h"

namespace touchline::edge {
namespace {

constexpr std::size_t max_choices_remembered = 8192;

void append_number(std::string& out, std::uint64_t number) {
  const fmt::format_int digits(number);
  out.append(digits.data(), digits.size());
}

void append_preferences(std::string& out, std::uint64_t version, std::string_view choice_members) {
  out += R"({"version":)";
  append_number(out, version);
  out += ',';
  out += choice_members;
  out += '}';
}

}  // namespace

std::string preferences_json(const feed::match& match, const sessions::preferences& chosen) {
  std::string text;
  append_preferences(text, chosen.version, overlay::choice_members(match.info.choices(), chosen.choice));
  return text;
}

response_builder::response_builder(const edge_context& edge)
    : view_(edge.view),
      signer_(edge.signer),
      sessions_(edge.sessions),
      common_headers_(fmt::format("{}Touchline-Site: {}\r\n", http::no_store,
                                  edge.urls.sites_of({edge.view.self()}).at(0))) {}

void response_builder::append_box(std::string& out, const viewer_slot& viewer, const feed::match& match,
                                  const feed::held_seal& held, const viewer_box_content& content) {
  const auto& [chosen, receipts, part, part_bytes, ends_stream, ads] = content;
  const session_id& session = viewer.place.session.session;
  json_ = R"({"session":")";
  json_.append(viewer.session_text.data(), viewer.session_text.size());
  json_ += R"(","segment":)";
  append_number(json_, held.sealed.number());
  json_ += R"(,"preferences":)";
  if (chosen) {
    append_preferences(json_, chosen->version, choice_members(match, chosen->choice));
  } else {
    json_ += "null";
  }
  const auto append_receipt = [&](const impression& earned) {
    json_ += R"(,"receipt":")";
    signer_.append_receipt(json_, session, earned);
    json_ += '"';
  };
  if (receipts.own) {
    append_receipt(*receipts.own);
  }
  if (receipts.previous) {
    json_ += R"(,"previous":{"segment":)";
    append_number(json_, receipts.previous->segment);
    append_receipt(*receipts.previous);
    json_ += '}';
  }
  if (ads) {  // a creative's name has no character that JSON escapes
    std::string_view separator = R"(,"ads":[")";
    for (const creative_id creative : ads.shown()) {
      json_ += std::exchange(separator, R"(",")");
      json_ += match.info.choices().advertising().creatives(creative).name();
    }
    json_ += R"("])";
  }
  if (part_bytes) {
    json_ += R"(,"bytes":)";
    append_number(json_, *part_bytes);
  }
  if (ends_stream) {
    json_ += R"(,"arrived":)";
    append_number(json_, held.arrived_ms);
  }
  json_ += '}';
  overlay::append_viewer_box(out, held.sealed, json_, part);
}

http::response response_builder::segment(const viewer_slot& viewer, const feed::match& match,
                                         const feed::held_seal& held, const viewer_box_content& content) {
  box_.clear();
  append_box(box_, viewer, match, held, content);
  headers_ = common_headers_;
  headers_ += "Touchline-Arrived: ";
  append_number(headers_, held.arrived_ms);
  headers_ += "\r\n";
  append_notices(viewer);
  return {.content_type = "video/mp4",
          .headers = headers_,
          .body = box_,
          .read_next_promptly = !viewer.place.movable || held.sealed.number() + 1 < match.next()};
}

void response_builder::add_header(http::response& answer, std::string_view name, std::string_view value) {
  answer.headers = headers_.append(name).append(": ").append(value).append("\r\n");
}

void response_builder::add_header(http::response& answer, std::string_view name, std::uint64_t value) {
  add_header(answer, name, fmt::format_int(value).c_str());
}

http::response response_builder::audio(const viewer_slot& viewer) {
  headers_ = common_headers_;
  append_notices(viewer);
  return {.content_type = "audio/mp4", .headers = headers_, .read_next_promptly = !viewer.place.movable};
}

http::response response_builder::nothing_yet(const viewer_slot& viewer) {
  headers_ = common_headers_;
  append_notices(viewer);
  return {.status = 204, .headers = headers_, .read_next_promptly = viewer.told_to_retry};
}

const std::string& response_builder::choice_members(const feed::match& match, combination choice) {
  if (choice_members_.size() >= max_choices_remembered) {
    choice_members_.clear();
  }
  std::string& text = choice_members_[{match.info.id(), choice}];
  if (text.empty()) {
    text = overlay::choice_members(match.info.choices(), choice);
  }
  return text;
}

void response_builder::append_notices(const viewer_slot& viewer) {
  if (viewer.by_shared_url && view_.leaving()) {
    headers_ += move_on_headers;
  }
  confirmed_.clear();
  sessions_.take_confirmed(viewer.lease, confirmed_);
  // A receipt whose confirmation does not fit is repeated by the player, and confirmed then.
  confirmed_.resize(std::min(confirmed_.size(), max_receipts));
  std::string_view separator = "Touchline-Acked: ";
  for (const segment_number number : confirmed_) {
    headers_ += std::exchange(separator, ",");
    append_number(headers_, number);
  }
  if (!confirmed_.empty()) {
    headers_ += "\r\n";
  }
}

}  // namespace touchline::edge
