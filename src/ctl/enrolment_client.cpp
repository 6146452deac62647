#include "ctl/enrolment_client.h"

#include <fmt/format.h>

#include "cluster/config/keys.h"
#include "cluster/config/settings_file.h"
#include "ctl/enrolment_token.h"
#include "http/http_client.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::ctl {
namespace {

namespace fs = std::filesystem;

constexpr millis timeout_ms = 900'000;
constexpr std::size_t key_bytes = 32;
constexpr const char* left_mark = "left";
constexpr const char* record_name = "enrolled.json";

std::string post(const std::string& url, std::string_view path, const enrolment_token& token,
                 const util::json& body) {
  const std::string origin = http::split_url(url).origin;
  if (origin.empty()) {
    throw std::runtime_error("give the enrolment server's URL, such as http://ops.example.com:7800");
  }
  const http::fetched answer =
      http::fetch(origin, {.verb = "POST",
                           .target = path,
                           .headers = fmt::format("{}: {}\r\n", claims_header, token.claims),
                           .body = token.for_request().seal(util::dump(body)),
                           .timeout_ms = timeout_ms});
  if (answer.status / 100 != 2) {
    const util::json problem = util::parse_json(answer.body).value_or(nullptr);
    throw std::runtime_error(fmt::format(
        "'touchline enrol' at {} {}: {}", origin, answer.status == 0 ? "did not answer" : "refused",
        problem.is_object() ? problem.value("detail", "") : answer.body.substr(0, 200)));
  }
  return answer.body;
}

/// The private key is stored first, since only its holder is given the same edge again.
void fetch_files(const fs::path& folder, const join_order& order) {
  const enrolment_token token = enrolment_token::parse(order.token);
  cluster::make_keys_folder(folder / "keys");
  if (!fs::exists(folder / "private-key")) {
    util::write_file(folder / "private-key", util::random_bytes(key_bytes));
  }
  const std::string private_key = util::read_file(folder / "private-key");
  const std::string answer = post(order.url, "/join", token,
                                  {{"host", order.host},
                                   {"public_url", order.public_url},
                                   {"public_key", util::to_hex(util::public_key_of(private_key))}});
  const auto opened = answer.size() > key_bytes
                          ? token.for_answer(util::shared_secret(private_key, answer.substr(0, key_bytes)))
                                .open(answer.substr(key_bytes))
                          : std::nullopt;
  if (!opened) {
    throw std::runtime_error(fmt::format("{} is not this cluster's enrolment server", order.url));
  }
  const util::json given = util::json::parse(*opened);
  util::write_file(folder / cluster::settings_file_name, given.at("settings").get<std::string>());
  for (const auto& [name, content] : given.at("keys").items()) {
    util::write_file(folder / "keys" / name, util::from_hex(content.get<std::string>()).value_or(""));
  }
  util::write_file(folder / record_name, util::dump({{"url", order.url},
                                                     {"host", order.host},
                                                     {"edge", given.at("edge")},
                                                     {"token", given.at("token")}}));
}

}  // namespace

enrolled_edge join_cluster(const fs::path& folder, const join_order& order) {
  if (!fs::exists(folder / record_name) || fs::exists(folder / left_mark)) {
    fetch_files(folder, order);
    fs::remove(folder / left_mark);
  }
  const util::json record = util::json::parse(util::read_file(folder / record_name));
  return {record.at("edge"), record.at("host")};
}

std::string leave_cluster(const fs::path& folder) {
  if (!fs::exists(folder / record_name)) {
    throw std::runtime_error(
        fmt::format("{} has no record of a 'start --join'; check --data-dir, or use 'touchline remove'",
                    folder.string()));
  }
  const util::json record = util::json::parse(util::read_file(folder / record_name));
  post(record.at("url"), "/leave", enrolment_token::parse(record.at("token").get<std::string>()),
       util::json::object());
  util::write_file(folder / left_mark, "");
  return record.at("edge");
}

}  // namespace touchline::ctl
