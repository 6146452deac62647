#include "reporting/proof_frame.h"

#include <fmt/chrono.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fstream>
#include <regex>

#include "ctl/child_process.h"
#include "ctl/operator_client.h"
#include "model/types.h"
#include "player/viewer_segment.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::reporting {
namespace {

using util::json;

/// A file in memory that a child can open by its path.
class memory_file {
 public:
  memory_file() = default;
  memory_file(const memory_file&) = delete;
  memory_file& operator=(const memory_file&) = delete;
  ~memory_file() { close(descriptor_); }

  [[nodiscard]] std::string path() const { return fmt::format("/proc/{}/fd/{}", getpid(), descriptor_); }

 private:
  int descriptor_ = memfd_create("frame", MFD_CLOEXEC);
};

std::string first_frame(const std::string& file, const std::string& key = {}) {
  const memory_file picture;
  std::vector<std::string> words{"ffmpeg",    "-nostdin", "-y",   "-v", "quiet", "-i",    "file:" + file,
                                 "-frames:v", "1",        "-q:v", "3",  "-f",    "mjpeg", picture.path()};
  if (!key.empty()) {
    // If ffmpeg can seek, it reads the tables of every part before it decrypts the first, and then fails.
    words.insert(words.begin() + 1, {"-seekable", "0", "-decryption_key", util::to_hex(key)});
  }
  if (ctl::child_process({.argv = words}).wait() != 0) {
    throw std::runtime_error("ffmpeg cannot read it as a picture");
  }
  return util::read_file(picture.path());
}

class proof_session {
 public:
  proof_session(const ctl::cluster_file& cluster, const std::string& match, const std::string& sponsor)
      : http_(ctl::client_options_for(cluster)) {
    const json catalogue = ctl::request_cluster(cluster, "GET", "/v1/matches/" + match);
    const std::string target = fmt::format("/v1/matches/{}/sessions", match);
    const std::string headers = fmt::format(
        "Authorization: Bearer {}\r\n", ctl::mint_member_token(cluster.member_secret, "touchline report"));
    const std::string body = util::dump({{"language", catalogue.at("languages").at(0)},
                                         {"stats", catalogue.at("stats").at(0)},
                                         {"sponsor", sponsor}});
    http::fetched answer;
    for (const std::string& edge : cluster.urls(ctl::process_role::edge)) {
      answer = http::fetch(edge, {.verb = "POST", .target = target, .headers = headers, .body = body}, http_);
      if (answer.status != 0 && answer.status != 503) {
        break;
      }
    }
    joined_ = util::parse_json(answer.body).value_or(json::object());
    if (answer.status != 201) {
      throw std::runtime_error(fmt::format("a viewer's join got {}: {}", answer.status,
                                           joined_.value("detail", "no edge answered")));
    }
  }

  [[nodiscard]] const json& joined() const { return joined_; }

  /// Empty if no edge has it.
  [[nodiscard]] std::string get(const std::string& name) const {
    for (const json& url : joined_.at("urls")) {
      const http::url_parts parts = http::split_url(url.get<std::string>() + "/" + name);
      if (http::fetched answer = http::fetch(parts.origin, {.target = parts.target}, http_);
          answer.status == 200) {
        return std::move(answer.body);
      }
    }
    return {};
  }

  /// What the playlist's first such tag names. Empty if there is none.
  [[nodiscard]] std::string get_listed(const std::string& playlist, const std::string& tag) const {
    std::smatch found;
    return std::regex_search(playlist, found, std::regex(tag + ":.*?URI=\"([^\":]*)\"")) ? get(found[1]) : "";
  }

 private:
  http::http_client_options http_;
  json joined_;
};

proof_frame frame_from(const proof_session& session, const std::string& sponsor) {
  // A segment may be plain, or from before the sponsor came.
  const auto newest = session.joined().at("next_segment").get<segment_number>();
  for (const segment_number back : {120U, 60U, 10U, 0U}) {
    const segment_number number = newest - std::min(newest, back);
    const std::string segment = session.get(fmt::format("{}.m4s?wait=2000", number));
    const auto parts = player::split_segment(segment);
    const json descriptor = parts ? json::parse(parts->descriptor) : json::object();
    if (!parts || descriptor.value("sponsor", json()) != sponsor ||
        json::parse(parts->viewer_json).contains("ads")) {
      continue;
    }
    const std::string playlist = session.get(fmt::format("live.m3u8?from={0}&since={0}", number));
    const memory_file video;
    std::ofstream(video.path(), std::ios::binary) << session.get_listed(playlist, "#EXT-X-MAP") << segment;
    const std::string key = session.get_listed(playlist, "#EXT-X-KEY");
    if (key.empty() && playlist.find("#EXT-X-KEY") != std::string::npos) {
      throw std::runtime_error("only a DRM system can decrypt its video");
    }
    return {first_frame(video.path(), key),
            fmt::format("Segment {}, of {:%F %T} UTC, as an edge makes it for viewers of this sponsor.{}",
                        number, fmt::gmtime(descriptor.at("time").get<std::time_t>() / 1000),
                        descriptor.contains("compositor") ? ""
                                                          : " The segment's metadata names the sponsor, and "
                                                            "each viewer's app draws it over this picture.")};
  }
  throw std::runtime_error("no segment that the edges still have shows the sponsor");
}

}  // namespace

proof_frame fetch_frame(const ctl::cluster_file& cluster, const std::string& match,
                        const std::string& sponsor) {
  const proof_session session(cluster, match, sponsor);
  const auto end_session = [&] {
    ctl::request_cluster(
        cluster, "DELETE",
        fmt::format("/v1/matches/{}/sessions/{}", match, session.joined().at("session").get<std::string>()));
  };
  proof_frame frame;
  try {
    frame = frame_from(session, sponsor);
  } catch (const std::exception&) {
    end_session();
    throw;
  }
  end_session();
  return frame;
}

proof_frame frame_of_file(const std::filesystem::path& file) {
  return {first_frame(file), "A frame that the operator supplied."};
}

}  // namespace touchline::reporting
