package messages

import (
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/verify/short"
)

func compileDescriptions(t *testing.T) *protoregistry.Files {
	if _, err := exec.LookPath("protoc"); err != nil {
		t.Skip("protoc is not installed")
	}
	out := filepath.Join(t.TempDir(), "descriptors")
	protoc := exec.Command("protoc", "--include_imports", "--descriptor_set_out="+out)
	protoc.Dir = "../../.."
	for folder := range ByFolder {
		protoc.Args = append(protoc.Args, folder+"/wire.gen.proto")
	}
	if said, err := protoc.CombinedOutput(); err != nil {
		t.Fatalf("protoc: %v\n%s", err, said)
	}
	var set descriptorpb.FileDescriptorSet
	if encoded, err := os.ReadFile(out); err != nil || proto.Unmarshal(encoded, &set) != nil {
		t.Fatalf("protoc's output is unreadable: %v", err)
	}
	files, err := protodesc.NewFiles(&set)
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func TestTheProtobufLibraryReadsAndWritesEveryMessage(t *testing.T) {
	short.Skip(t)
	files := compileDescriptions(t)
	eachFilled(t, func(t *testing.T, folder string, m wire.Message) {
		file, err := files.FindFileByPath(folder + "/wire.gen.proto")
		if err != nil {
			t.Fatal(err)
		}
		ours := reflect.ValueOf(m).Elem()
		theirs := dynamicpb.NewMessage(file.Messages().ByName(protoreflect.Name(ours.Type().Name())))
		// What the description lacks is dropped, and so is missing from what we read back.
		if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(wire.Append(nil, m), theirs); err != nil {
			t.Fatal(err)
		}
		if ours.Kind() == reflect.Struct {
			compareNumbers(t, ours, theirs)
		}
		rewritten, err := proto.MarshalOptions{Deterministic: true}.Marshal(theirs)
		if err != nil {
			t.Fatal(err)
		}
		readsAs(t, m, rewritten)
	})
}

// compareNumbers catches a wrong description of a number, which would survive the trip there and back.
func compareNumbers(t *testing.T, ours reflect.Value, theirs protoreflect.Message) {
	for field, value := range ours.Fields() {
		number, _ := strconv.Atoi(strings.Split(field.Tag.Get("wire"), ",")[0])
		described := theirs.Descriptor().Fields().ByNumber(protoreflect.FieldNumber(number))
		if described == nil || described.Message() != nil {
			continue
		}
		got := theirs.Get(described)
		if value.CanInt() && got.Int() != value.Int() || value.CanUint() && got.Uint() != value.Uint() {
			t.Errorf("%s is %v, and the library reads %v", field.Name, value, got)
		}
	}
}
