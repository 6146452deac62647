#include "peer_feed.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "admin/numbers.h"
#include "io/loop.h"
#include "media/parts.h"
#include "overlay/input/catalogue.h"
#include "overlay/match/match_tracker.h"

namespace touchline::bench {
namespace {

absl::InlinedVector<std::string_view, 8> names_in(std::string_view path) {
  absl::InlinedVector<std::string_view, 8> names;
  for (const auto name :
       absl::StrSplit(absl::string_view(path.data(), path.size()), '/', absl::SkipEmpty())) {
    names.emplace_back(name.data(), name.size());
  }
  return names;
}

std::optional<std::uint16_t> index_in(const google::protobuf::RepeatedPtrField<std::string>& list,
                                      std::string_view entry) {
  const auto found = std::find(list.begin(), list.end(), entry);
  return found == list.end() ? std::nullopt : std::optional<std::uint16_t>(found - list.begin());
}

model::seal seal_of(std::uint64_t number, std::uint64_t time_ms) {
  model::seal sealed;
  sealed.set_number(number);
  sealed.set_time_ms(static_cast<millis>(time_ms));
  sealed.set_figures(overlay::match_tracker().figures(0));
  sealed.set_duration_ms(segment_period_ms);
  sealed.set_timescale(1000);
  sealed.set_media_time(time_ms);
  return sealed;
}

}  // namespace

class peer_feed::part_sink final : public http::body_sink {
 public:
  part_sink(peer_feed& feed, model::seal sealed, http::response_handle reply)
      : feed_(feed), sealed_(std::move(sealed)), reply_(reply) {}

  void on_data(std::string_view bytes) override {
    base_ += bytes;
    while (std::cmp_less(sealed_.parts_size() + 1, sealed_.planned_parts())) {
      std::string_view rest = std::string_view(base_).substr(taken_);
      const auto part = media::take_part(rest);
      if (!part) {
        return;
      }
      add_part(*part);
    }
  }

  void on_end() override {
    add_part(std::string_view(base_).substr(taken_));
    publish(std::move(base_), 0);
    reply_.json(201, "{}");
  }

  void on_abort() override {}

 private:
  void add_part(std::string_view bytes) {
    taken_ += bytes.size();
    sealed_.add_parts()->set_duration_ms(segment_period_ms / sealed_.planned_parts());
    publish(std::string(bytes), sealed_.parts_size());
  }

  void publish(std::string bytes, int part) {
    feed_.on_segment_({.sealed = sealed_,
                       .part = part,
                       .first_arrived_ms = feed_.loop_.wall_ms(),
                       .composer = std::make_unique<overlay::compositor>(
                           feed_.match_, sealed_, share(std::move(bytes)), proofs_, part)});
  }

  peer_feed& feed_;
  model::seal sealed_;
  http::response_handle reply_;
  std::shared_ptr<overlay::part_proofs> proofs_ = std::make_shared<overlay::part_proofs>();
  std::string base_;
  std::size_t taken_ = 0;
};

std::optional<peer_request> parse_peer_path(std::string_view path, const model::match_info& match) {
  const auto names = names_in(path);
  if (names.size() != 7) {
    return std::nullopt;
  }
  const auto language = index_in(match.choices().languages(), names[3]);
  const auto stats = index_in(match.choices().stats(), names[4]);
  const auto sponsor = index_in(match.choices().sponsors(), names[5]);
  const auto number = admin::parse_number(names[6].substr(0, names[6].find('.')));
  if (!language || !stats || !sponsor || !number) {
    return std::nullopt;
  }
  return peer_request{{*language, *stats, *sponsor}, *number};
}

peer_feed::peer_feed(io::loop& loop, std::vector<std::string> forward_to,
                     std::function<void(peer_segment)> on_segment)
    : loop_(loop), forward_to_(std::move(forward_to)), on_segment_(std::move(on_segment)), others_(loop) {}

void peer_feed::take(const http::request& request, http::response_handle reply) {
  if (request.verb != http::method::put) {
    reply.json(200, "{}");  // a peer's overlays need show no events
    return;
  }
  if (const auto names = names_in(request.path); names.size() == 3) {
    match_.set_name(std::string(names[2]));
    *match_.mutable_choices() = overlay::parse_catalogue(request.body).choices;
    forward(request, "");
  } else {
    put_segment(admin::parse_number(names.at(4)).value(), request);
  }
  reply.json(201, "{}");
}

std::shared_ptr<http::body_sink> peer_feed::take_parts(const http::request& request,
                                                       http::response_handle reply) {
  const auto planned = admin::parse_number(request.header("Touchline-Parts"));
  if (!planned) {
    return nullptr;
  }
  model::seal sealed = seal_of(admin::parse_number(names_in(request.path).at(4)).value(),
                               admin::parse_number(request.header("Touchline-Time")).value());
  sealed.set_planned_parts(*planned);
  return std::make_shared<part_sink>(*this, std::move(sealed), reply);
}

void peer_feed::put_segment(std::uint64_t number, const http::request& request) {
  const auto time_ms = admin::parse_number(request.header("Touchline-Time")).value();
  const auto arrived_ms = admin::parse_number(request.header("Touchline-Arrived")).value_or(loop_.wall_ms());
  forward(request, fmt::format("Touchline-Arrived: {}\r\nTouchline-Time: {}\r\n", arrived_ms, time_ms));

  peer_segment made{.sealed = seal_of(number, time_ms), .first_arrived_ms = static_cast<millis>(arrived_ms)};
  made.composer =
      std::make_unique<overlay::compositor>(match_, made.sealed, share(std::string(request.body)));
  on_segment_(std::move(made));
}

void peer_feed::forward(const http::request& request, std::string_view headers) {
  constexpr millis repeat_for_ms = 60'000;
  if (forward_to_.empty()) {
    return;
  }
  const auto passed =
      std::make_shared<const upload>(upload{std::string(request.path), std::string(headers),
                                            std::string(request.body), loop_.now_ms() + repeat_for_ms});
  for (const std::string& origin : forward_to_) {
    send(origin, passed);
  }
}

void peer_feed::send(const std::string& origin, const std::shared_ptr<const upload>& passed) {
  others_.send(origin,
               {.verb = "PUT", .target = passed->path, .headers = passed->headers, .body = passed->body},
               [this, &origin, passed](const http::client_response& response) {
                 if (response.status == 0 && loop_.now_ms() < passed->give_up_ms) {
                   loop_.after(250, [this, &origin, passed] { send(origin, passed); });
                 }
               });
}

}  // namespace touchline::bench
