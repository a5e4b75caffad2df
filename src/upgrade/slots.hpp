#pragma once

#include "upgrade/bundle_file.hpp"

namespace tidemesh::shell {

// The programs and settings that updates have brought. They are in the state folder, which is all that the
// daemon may write, and the installed program hands over to them at each start. Each step is one rename.
// journal/updates.md has the files, whose names must last.
//
// All of this waits for files.
class Slots {
 public:
  // What is kept beside each program.
  struct Note {
    admin::Serial serial{};  // 0 if the slot is empty
    Duration trial{};
    std::vector<std::string> ailments;  // that the router had before
    auto fields() { return std::tie(serial, trial, ailments); }
  };
  struct Contents {
    Note current;
    Note trial;
    Note failed;
    std::string why_failed;
  };

  // A router that is not well when its trial is over has this much longer, as a multiple of the trial.
  static constexpr int kPatience = 2;

  explicit Slots(const std::string& state_dir) : state_dir_(state_dir), folder_(state_dir + "/update") {}

  const std::string& folder() const { return folder_; }
  BundleFile bundle() const { return BundleFile(folder_ + "/bundle"); }
  // The last that reached the last wave. Until a later one comes, it is a second name for that file.
  BundleFile proven() const { return BundleFile(folder_ + "/proven"); }
  // Where that process of tidemeshctl leaves one for the daemon.
  BundleFile given(unsigned process) const {
    return BundleFile(fmt::format("{}/given/{}", folder_, process));
  }
  std::string waves_file() const { return folder_ + "/waves"; }
  // The file whose keys override the router's own, or nothing.
  std::string settings() const;
  Contents contents() const;

  // For any run of tidemeshd: the program that it is to become, or nothing if it is to go on as it is.
  // `serving` counts the start of a trial, and ends a trial whose last start came to no clean stop.
  std::string choose_program(bool serving) const;
  void note_stop() const;

  // Unpacks a bundle, and sees that its program runs here.
  void prepare(const BundleFile& file, const admin::Manifest& manifest) const;
  void keep_as_proven() const;
  void begin_trial(const Note& note) const;
  bool on_trial() const;
  void pass_trial() const;
  void go_back(const std::string& why) const;

 private:
  std::string in_use() const;

  std::string state_dir_;
  std::string folder_;
};

// A small file of fields, to which a later release may add. One that cannot be read gives the defaults.
template <wire::Record Fields>
Fields load_fields(const std::string& path) {
  const std::string text = os::read_text_if_there(path);
  Reader in(os::bytes_of(text));
  Fields fields;
  wire::get_to_end(in, fields);
  return in.ok() ? fields : Fields();
}

template <wire::Record Fields>
void save_fields(const std::string& path, const Fields& fields) {
  Writer out;
  wire::put(out, fields);
  os::save_durably(path, out.bytes());
}

}  // namespace tidemesh::shell
